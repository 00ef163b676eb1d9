# `"skip ahead"` forgot the ranks of a restart that never saved

**Found by** a review of 0.5.

**How it showed.** A job grew from one rank to two and shrank again between two saves, and half of the samples in between were trained twice.

**Cause.** The steps were scaled by the ranks that had saved, and not by those that took them.

**Fix.** A second count rises by the number of ranks in each step. [The design](../../design/positions.md) has the rule and its cost.

**Test.** `test_the_ranks_of_a_restart_that_never_saved_count` in `tests/pytorch/test_skipping_ahead.py`.
