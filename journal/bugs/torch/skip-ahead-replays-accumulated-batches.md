# `"skip ahead"` replayed accumulated batches

**Found by** a review of 0.5.

**How it showed.** A loop with four batches to a step had about 140 of 200 trained twice.

**Cause.** The steps were multiplied by `batches_per_step`, which is only a hint.

**Fix.** The position counts the batches that `prefetch` has yielded. If several loaders skip, the hint is checked against that count. [The design](../../design/positions.md) has the rule and its cost.

**Test.** `test_each_batch_is_trained_once_in_a_program_that` in `tests/pytorch/test_skipping_ahead.py`.
