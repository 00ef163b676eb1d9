# `steps_ahead` missed a scaler's overflows

**Found by** a model that tested saves.

**How it showed.** Five batches came twice. Dropped batches were also left out after a roll-back, and under `"keep going"`.

**Cause.** With `dense`, the scaler does not call `step()` after an overflow. Only `"skip ahead"` read and watched the gaps.

**Fix.** A verdict of the scaler that no push has followed counts as a step. Every resume watches the gaps, and a roll-back clears them. Their bound runs at most 32 steps ahead.

**Cost.** None.

**Test.** `test_the_steps_that_a_scaler_has_skipped_count` and `test_dropped_batches_count_until_a_roll_back_and_anew_after_it`, in `tests/pytorch/test_steps_ahead.py`.
