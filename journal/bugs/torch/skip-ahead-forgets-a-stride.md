# `"skip ahead"` forgot a stride that came and went

**Found by** a review of 0.5.

**How it showed.** A job entered windows after its save, and was stopped. The restart had no stride, and replayed the end of a window.

**Cause.** The margin went by the strides that were recorded, and none had this one.

**Fix.** A flush carries the position like any push. Steps of a program that has not resumed get the margin of the longest stride. [The design](../../design/positions.md) has the rule and its cost.

**Test.** `test_so_do_steps_of_a_program_that_has_not_resumed_with_a_margin_for_any_stride` in `tests/pytorch/test_skipping_ahead.py`, and `test_skipping_ahead_passes_the_steps_since_the_last_turn_of_any_shard`.
