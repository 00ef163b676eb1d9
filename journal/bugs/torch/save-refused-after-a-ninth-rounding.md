# A save did not resume after a ninth rounding

**Found by** a review of 0.5.

**How it showed.** After nine restores to `int16` with no training between, `resume` called the rows another run's.

**Cause.** Each rounding adds a constant to the moment, which was taken off again only eight times.

**Fix.** A table's origin and its checkpoints count the changes of storage since it was last trained.

**Cost.** One field in each.

**Test.** `test_a_save_resumes_after_any_number_of_roundings` in `tests/pytorch/test_resuming_after_changes.py`.
