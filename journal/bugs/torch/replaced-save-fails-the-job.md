# A failed background save ended the job with an error, though a later one was in force

**Found by** a model that tested saves.

**How it showed.** `close()` raised the old failure.

**Cause.** A failure was kept until somebody had heard it.

**Fix.** A save that succeeds clears the failures of those that it replaces. One without rows replaces none with rows.

**Cost.** None.

**Test.** `test_only_a_later_save_with_rows_makes_up_for_one_that_failed_in_the_background`, in `tests/pytorch/test_whose_saves.py`.
