# A peer's drop failed a drain

**Found by** a model that tested the fixes for regressions.

**How it showed.** Rank 0 drained and dropped the table. A slower rank's drain raised `TableDropped`.

**Cause.** A regression of `34cb7c6a`: each drain lists the tables, perhaps after a peer has finished.

**Fix.** A drop that only the listing shows fails only a lone trainer's drain. A barrier would hang programs in which one rank drains alone.

**Cost.** As in 0.3, a job of several trainers whose updates are all acknowledged may drain well after a stranger's drop. Nobody can then read wrong rows. A rank that replaces the table still has to wait for the others' drains.

**Test.** `tests/jobs/test_after_a_drain.py`: `test_a_drain_succeeds_after_a_peer_has_drained_and_dropped_the_table`.
