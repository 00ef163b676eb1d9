# Under a flood of new ids a table grew far beyond `max_rows`

**How it showed.** Four clients pushed new ids as fast as a shard took them. The table had sixteen times its limit within seconds.

**The cause.** A sweep removes 4 MiB after each drain of the log, and up to 32 MiB of pushes came in between. Nothing made them wait.

**The fix.** Writes wait while a table is over its limit by half, or by 65,536 rows if that is more (`crates/replica/src/overflow.rs`). Rows that are logged and not yet applied count as new.
Candidates are bounded in the same way. Another table's sweep gives way meanwhile. A table whose limit was lowered is not stopped until it fits: it may gain one row for every two that it loses.

At first the job with the lowest id took all the room that each eviction made, and other jobs, plain pushes and operators' calls waited for as long as it flooded.
Now every job that has waited, and one plain push, gets a turn whenever there is room. Writes without rows do not wait.

**What it cost.** All updates to the shard go at the pace of the eviction while that is behind. Pushes to a table with a small limit are pipelined less deeply.

**The test.** `test_eviction_keeps_up_...` in `tests/cluster/test_bounded_tables.py`; `pushes_wait_for_the_eviction_...` and `a_lowered_limit_...` in `crates/replica/tests/rounds/retention.rs`; `a_job_that_floods_...` in `turns.rs` beside it.
