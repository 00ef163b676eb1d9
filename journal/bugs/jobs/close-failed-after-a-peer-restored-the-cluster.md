# A drained job's close failed after a peer had restored the cluster

**Found by** a model that read the code, and reproduced by the one that fixed it.

**How it showed.** All ranks drained, and one went back to the best checkpoint. The others' `close` raised `HistoryChanged`.

**Cause.** The close took any new history for an accepted loss.

**Fix.** After a drain it goes by the catalog's `last_loss`.

**Cost.** None.

**Test.** `test_a_drained_job_closes_quietly_after_a_peer_has_restored_the_cluster` in `tests/jobs/test_after_a_drain.py`.
