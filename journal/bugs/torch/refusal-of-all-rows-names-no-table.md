# The refusal of a table that is too large for `step_all_rows` did not name it

**How it showed.** `embank.torch.Optimizer` said that "the tables" were too large, and to convert fewer of them with `step_all_rows`. But it refuses only for a table that does not fit even by itself, and leaving out others does not help.
Found by a rerun of the case in which `step_all_rows` had ended a job.

**The cause.** The message came from the cache's check, which is written for all tables of a step.

**The fix.** The error begins with that table's name and its number of rows. It cost nothing.

**The test.** `test_step_all_rows_is_refused_before_any_step_only_if_it_would_end_the_job` in `tests/pytorch/test_jobs.py`.
