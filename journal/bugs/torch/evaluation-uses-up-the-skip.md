# An evaluation over the training loader used up the skip

**Found by** a tester, in the first version of [positions](../../design/positions.md).

**How it showed.** The next epoch's first batches were trained twice.

**Cause.** Such a loop was not counted, but did skip.

**Fix.** A loop that begins in `eval()` mode and without gradients skips nothing.

**Test.** `test_an_evaluation_over_the_training_data_leaves_the_skip_to_the_next_epoch` in `tests/pytorch/test_skipping_ahead.py`.
