# One rank's load left the others refused

**Found by** a model that tested this release's fixes.

**How it showed.** A restart in which rank 0 alone loaded or restored raised `RowsMismatch` on the other ranks.

**Cause.** Each process kept [its own marks](new-model-trained-an-earlier-runs-rows.md).

**Fix.** The ranks pool them when they make the optimizer, and before a save.

**Cost.** Two small exchanges each time.

**Test.** `test_one_ranks_load_counts_for_all`, in `tests/pytorch/test_earlier_runs.py`.
