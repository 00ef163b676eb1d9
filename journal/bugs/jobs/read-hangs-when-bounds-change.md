# `read` waited out its timeout if the table's bounds changed meanwhile

**How it showed.** A read waited for a job's step while another thread opened the table with other bounds. The step ended, and the read raised `Unavailable` at its timeout.

**The cause.** The shard refused the read, which named the old bounds. The cache had the new ones already, so it neither failed the call nor asked again.

**The fix.** A read remembers the revision that it named, and is made again when the table has another. Opening a table with new bounds wakes the calls that wait.

**The test.** `a_read_ends_though_its_table_is_opened_with_other_bounds_while_it_waits` in `crates/cache`, and its namesake in `tests/cache/test_threads.py`.
