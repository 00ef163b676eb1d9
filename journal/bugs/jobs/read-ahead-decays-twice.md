# With `prefetch`, a row under a lease decayed twice for one step

**How it showed.** Found by an independent tester of the clients. Three synchronous hosts with weight decay announced their ids two steps ahead. Rows got up to 2% too many decays with `slack=0.05`, and 16% with `slack=0.5`.
No host had pushed early. Without `prefetch`, or with `slack=0`, every count was exact.

**The cause.** A shard merges the steps that hosts have used a row in only within one round, so all hosts must agree on when the row is due. A read ahead is answered before the round that sets the row's next period, and its lease
follows the old period. A host that reads a step later gets the new one. They then push gradients of the same step in different rounds.

**The fix.** In a table that decays, a host asks again for such a lease, and for that of an urgent row, since a peek sees only a part of the round. The answer comes once the round has closed, which the host's
next step waits for anyway. It sets when the row is due, and leaves the copy alone, so that no lookup depends on when it came. Hosts then push the same rows in the same rounds as without `prefetch`.

Having the read itself wait would have put a commit in nearly every step. For the shard to remember which steps a row has decayed for, a row's header has no room.

**What it cost.** Only synchronous jobs with `weight_decay`, leases and `prefetch` change. They read those rows a second time, since no read asks for a lease alone, and they give other bits than before.
A small model on four hosts pulled 48% more rows, and its held-out log loss moved by at most 0.002% on three seeds. Without decay its bits stayed the same.
Shards apply logs as they did, so an earlier log or checkpoint gives the same bits.

[Hosts that prefetch differently](../torch/uneven-prefetch-decays-twice.md) could still disagree, until every peeked lease was doubted.

**The test.** `tests/jobs/test_decay_under_leases.py`.
