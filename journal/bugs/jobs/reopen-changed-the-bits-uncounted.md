# `reopen` changed the bits without being counted

**Found by** a model that tested the cache and jobs.

**How it showed.** Two runs of a synchronous job that reopened a table differed, with `unrepeatable_events` at 0.

**Cause.** Dropping copies, as `reopen` and new bounds do, sends held gradients outside the rounds. Only a flush counted that.

**Fix.** The group counts it, unless the job is drained or the table has no leases.

**Cost.** Nothing.

**Test.** `tests/jobs/test_kept_losses.py`: `test_reopening_in_a_synchronous_job_counts_as_unrepeatable_unless_it_is_drained`.
