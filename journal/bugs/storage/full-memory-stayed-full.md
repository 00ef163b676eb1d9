# Full memory stayed full after up to an eighth of the rows had gone

**How it showed.** A table filled `--memory`, and a `max_rows` evicted 11% of it. The server counted more memory than before, and refused every write.

**The cause.** A table kept up to an eighth of its slots free for new rows, and those were refused. Each removal also left a tombstone until the next flush, which waited for writes.

**The fix.** Once a replica could not grow by another eighth, its tables give back all free slots. That begins before the budget is spent, so that no write is refused for memory
that could be had. While it is spent, a flush begins to free any tombstones, and flushes run at full speed, since no row can move while one lasts.

**What it cost.** On a nearly full server, a table at its limit moves rows after each eviction.

**The test.** `a_replica_that_is_out_of_memory_gives_back_that_of_however_few_rows_go` in `crates/replica/tests/pair.rs`, and
`test_writes_resume_on_a_server_out_of_memory_once_a_tenth_of_the_rows_have_gone` in `tests/cluster/test_full.py`.
