# An exact job served rows a step late once its table's bounds were loosened

**How it showed.** In the simulator's `table-changes`, seed 135, a lookup after a drain lacked its host's own update. No release had the bug.

**The cause.** A job that is declared on exact tables holds nothing back, and stays so under looser bounds. It went on reading ahead, and counted on the shard
to defer every row that the next step changes. But the shard goes by the table's bounds, and deferred only urgent rows.

**The fix.** Such a table is no longer read ahead.

**The test.** `test_an_exact_job_lacks_no_step_once_its_table_has_looser_bounds` in `tests/jobs/test_reading_ahead.py`.
