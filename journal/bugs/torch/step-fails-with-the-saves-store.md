# A step failed when a save's store did

**Found by** a model that tested saves.

**How it showed.** A job that had resumed from a read-only prefix got `FileError` at its first step without a gradient.

**Cause.** The step wrote its count of gaps beside the save, and let the error out.

**Fix.** The step goes on with a warning. Later steps write the count, and spend at most 2% of their time on trying.

**Cost.** A crash before that write leaves `steps_ahead` short by the steps without a gradient. [That has since been fixed](skip-ahead-misses-steps-of-an-outage.md), and the warning has gone.

**Test.** `test_a_store_that_fails_costs_no_step_and_is_told_later`, in `tests/pytorch/test_steps_ahead.py`.
