# A job can be shut out of a table that none of its hosts has trained

**How it showed.** Found by an independent tester of [the fix that caused it](idle-host-writes-over-a-load.md). A table was unused but not frozen in one job. Host 0 alone loaded it, and host 1 got `Conflict` in the next job. No row was wrong.

**The cause.** A host cannot tell whether another had a gradient for a table, so each step counts as training all that are not frozen.

**Still open.** The fix stays, since the bug before it was silent. No attempt was made at this one. A count of the table's updates beside each such date could tell, but a step would then need every shard.

**The test.** `test_a_job_trains_a_table_that_was_loaded_before_any_of_its_hosts_had` in `tests/pytorch/test_shutting_out.py` is expected to fail.
