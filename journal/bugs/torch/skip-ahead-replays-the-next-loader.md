# `"skip ahead"` replayed the next day's loader

**Found by** a review of 0.5.

**How it showed.** A job that made a loader for each day saved near the end of one and was killed in the next. The restart trained that day from its start.

**Cause.** What was left to skip belonged to the saved loader.

**Fix.** The position counts changes of loader. If there was one, the next training loop takes the rest over, and a step on any other loop raises. [The design](../../design/positions.md) has the rule and its cost.

**Test.** `test_each_batch_is_trained_once_in_a_program_that` and the test after the random one in `tests/pytorch/test_skipping_ahead.py`.
