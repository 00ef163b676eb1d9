# Large free-running steps timed out

**Found by** the script of an earlier bug, in which such steps stopped their shard for good.

**How it showed.** Two hosts each took five steps of 1.2 million new ids on one shard, under a `min_count`. With a timeout of 30 s they ended with `UpdatesLost`. The shard went on serving.

**Cause.** Nothing was stuck. A profile showed the primary busy for 35 s of 44, at 2.9 µs an id: it counted each id as a candidate, and then evicted it again.
Meanwhile the hosts had all five steps accepted within 3 s, because their backlog was bounded only in bytes, and these rows have 13. So `close` had to wait for the whole job's work in one timeout.

**Fix.** A free-running host's backlog now counts a row as at least 60 bytes, as a round does. It gets about a million rows ahead, or one push if that is more, so each call waits for one or two rounds.

Three things made the primary's work smaller, together from 35 s to 22 s on a loaded machine. They were not timed apart, so these are their shares of the first profile:

- Candidates were made in one batch of millions, which defeats the prefetching (9% of all samples, and 5% in looking them up).
- The pending counts went into a tree one by one, and out again (8%).
- Keeping the largest values of a gradient went on for twelve turns after its one value was taken (7%).

**What remains.** A part that finds its round full is refused and sent again, so the primary read 1.1 GB for 156 MB of parts. With the smaller rounds of the fix that became 2.3 GB. The longest pause now grows with the part, which leaves 1.5 GB.

**A wrong guess.** An earlier attempt took such a storm of resends for the cause. It was about a twentieth of the work.

**Tests.** `a_host_gets_only_one_step_of_very_many_narrow_rows_ahead_of_its_shards` in `crates/cache/tests/cache/free_running.rs`, and the one in `crates/cache/src/stream/backoff.rs`.
