# `reopen` of a replaced table jammed its job's step

**Found by** a model that tested the cache and jobs.

**How it showed.** `reopen` and `update` succeeded, but every `step` raised. Other tables' gradients in the open step were lost at the close.

**Cause.** Python knew a job's tables by name, and the cache by id.

**Fix.** A job remembers its tables' identities, and `update` refuses a successor with the advice to declare another job. `reopen` takes the old table's gradients out of the open step, and `close` reports them.

**Cost.** Nothing.

**Test.** `tests/jobs/test_kept_losses.py`: `test_a_job_steps_on_without_a_table_that_was_replaced`.
