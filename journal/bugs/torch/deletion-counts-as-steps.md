# A deletion made a resume skip two batches

**Found by** a model that tested a user's first week.

**How it showed.** After a clean stop and one `delete`, `steps_ahead` was 2.

**Cause.** Any change of moment was taken for training.

**Fix.** Only a change in the counts of steps or updates is.

**Cost.** None.

**Test.** `test_a_deletion_is_no_step`, in `tests/pytorch/test_steps_ahead.py`.
