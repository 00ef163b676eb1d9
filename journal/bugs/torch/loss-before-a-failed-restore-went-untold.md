# A loss before a restore that failed went untold

**Found by** a review of 0.5.

**How it showed.** A roll-back, `warm_start` and TorchRec's `restore` swallowed the loss of updates or of the last pass, since the rows were about to be replaced. If the restore then failed, the rows stayed, and the loss was never reported.

**Cause.** The error was dropped before it was known not to matter.

**Fix.** It is kept, and raised from the restore's own error if there is one.

**Cost.** None.

**Test.** `tests/pytorch/test_errors_before_a_restore.py`, and `test_a_pass_that_was_skipped_before_a_restore_that_fails_is_reported` in `tests/pytorch/with_torchrec/test_nothing_in_silence.py`.
