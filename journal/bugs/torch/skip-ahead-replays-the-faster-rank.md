# `"skip ahead"` replayed the faster of two free-running ranks

**Found by** a review of 0.5.

**How it showed.** After 300 and 60 steps, both ranks skipped about 180.

**Cause.** The count was a shard's rounds.

**Fix.** Each free-running rank has a position of its own. [The design](../../design/positions.md) has the rule and its cost.

**Test.** `test_ranks_that_run_freely_each_skip_their_own_batches` in `tests/pytorch/test_skipping_ahead.py`.
