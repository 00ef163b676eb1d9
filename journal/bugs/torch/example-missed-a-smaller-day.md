# The example ignored a day that was rewritten smaller

**Found by** a review of 0.5.

**How it showed.** A compaction replaced a finished day's 20 files by one, with 200 more samples. Those were never trained, and nothing was said.

**Cause.** Any folder with fewer bytes passed for one that is being deleted.

**Fix.** It does so only if none of its files has changed since the day was read.

**Test.** `test_a_finished_folder_that_is_rewritten_smaller_is_refused` in `tests/pytorch/test_days.py`.
