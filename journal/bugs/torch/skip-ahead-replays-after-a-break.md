# `"skip ahead"` replayed an epoch that followed a `break`

**Found by** a review of 0.5.

**How it showed.** A program that ended each epoch by `break` had 151 batches trained twice.

**Cause.** The restart skipped in the saved pass, beyond the place at which the old job had left it, and then began the next epoch at its start.

**Fix.** The position has the loops and batches up to the last `break`. Those loops yield nothing. [The design](../../design/positions.md) has the rule and its cost.

**Test.** `test_each_batch_is_trained_once_in_a_program_that` in `tests/pytorch/test_skipping_ahead.py`.
