# An experiment on another cluster made production skip batches

**Found by** a model that tested the fixes of saves.

**How it showed.** It rolled back to production's save and took 500 steps without gradients. Production's restart skipped 509.

**Cause.** The note of such steps named no cluster.

**Fix.** One from another cluster than the save's names it, and counts only there.

**Cost.** None.

**Test.** `test_steps_on_another_cluster_count_only_there`, in `tests/pytorch/test_steps_ahead.py`.
