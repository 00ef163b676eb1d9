# `"skip ahead"` spared the old job on some tables

**Found by** a tester, in the first version of [positions](../../design/positions.md).

**How it showed.** A batch landed twice in a table that was frozen during the resume, and in that of a second optimizer that was made after it.

**Cause.** The fence was set once, on the tables that were being trained then.

**Fix.** Each table is fenced as soon as an optimizer may train it. A shard also takes any push of a later attempt for a fence.

**Test.** `test_the_old_job_is_also_shut_out_of_a_table_that` in `tests/pytorch/test_skipping_ahead.py`.
