# A first `max_rows` evicted the rows in use, and a first `ttl` ignored ages

**How it showed.** A table that had never had a retention got a `max_rows`. It lost the rows that had just been updated, and kept those that were long dead.
Under a first `ttl`, old rows stayed for another whole `ttl`.

**The cause.** A primary logged the time only while some table had a retention, and a checkpoint dated only such tables' rows. So every age was 0.

**The fix.** Every shard that has rows logs the time (`crates/replica/src/service_time.rs`), and every checkpoint dates its rows. The time is also logged just before a checkpoint begins.
An idle shard logs it whenever an eighth of its idle time is unlogged, which bounds what a failover forgets.

That made a new hazard: a worker that does not know of a `ttl` holds updates for up to `flush_interval`, so a row in use can look old to a first sweep. A new or shorter `ttl` therefore
comes into force after a quarter of its length, from 2 to 30 s. A worker that had paused heard nothing in that time, and lost 148 of 200 rows that it had just updated.
So while it holds updates and takes no step, a worker now asks each shard once a second, or once in `max_read_delay` if that is longer.

The tests found a second cause of wrong victims. Rows of one push, or of one second in a restored table, were all equally useless. If the line fell among them, all of them were
fair game, and went in the order of memory while older rows stayed. A hash of the id now breaks such ties.

**The cost.** One small entry a second on a busy shard, and one a minute on an idle one. A checkpoint or an export searches up to 1,024 marks for each row. We have not measured either.

**The tests.** `a_first_ttl_...`, `a_first_limit_...`, `workers_have_time_...` and `a_checkpoint_of_an_idle_shard_...` in `crates/replica/tests/rounds/retention.rs`,
and `an_eviction_that_needs_a_few_of_many_equal_rows_...` in `crates/shard/tests/shard/retention.rs`.
`a_host_that_has_paused_...` is in `crates/cache/tests/cache/copies.rs`. The simulator's mode `late-retention` sets, changes and lifts retentions, also in outages.
