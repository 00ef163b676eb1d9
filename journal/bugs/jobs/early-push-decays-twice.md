# Weight decay counted a step twice if one host sent a row early

**Found by** a model that audited the promises.

**How it showed.** Two hosts used the same rows for 20 steps, and one had no room to hold gradients. The rows decayed about twice as often. A flush, or a row that turned hot, did the same.

**Cause.** A shard merges the hosts' uses of a row only within one round, and those hosts pushed one step's gradients in different rounds.

**Fix.** A synchronous host holds no gradient of a table that decays, so each step's meet in its own round. It keeps a copy only while an announced batch needs that. The second reads with which hosts [agreed on a lease](read-ahead-decays-twice.md) are deleted. [The other options](../../design/two-bugs-of-jobs-left-open.md) need a larger row header, or miss cases.

**Cost.** Such a table pushes every distinct row in every step, which costs the more the more mature it is. On a young one (four hosts, 500 steps of Zipf ids, with `prefetch`, two seeds) hosts pushed 9% more rows and pulled 33% fewer, and log loss rose by under 0.01%. In 3,000 steps without `prefetch` they pushed and pulled 37% more than under 0.3 (one run). Those jobs give other bits, as do their other tables on the `compact` wire, so those digests were pinned anew. Shards apply logs as before.

**Test.** `test_a_step_decays_a_row_once_though_one_host_sends_it_early` in `tests/jobs/test_decay_under_leases.py`.
