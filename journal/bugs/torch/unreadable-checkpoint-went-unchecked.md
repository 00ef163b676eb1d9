# A checkpoint that could not be read for a moment went unchecked

**Found by** a review of 0.5.

**How it showed.** TorchRec's `restore` took any error on reading the script's checkpoint to mean that there was none to pair the rows with.

**Cause.** One `except` covered both a folder of another kind and a failing disk or store.

**Fix.** An error of input or output is raised, on all ranks, unless it says that the file is not there.

**Cost.** None.

**Test.** `test_a_restore_does_not_pass_over_a_checkpoint_that_it_cannot_read` in `tests/pytorch/with_torchrec/test_nothing_in_silence.py`.
