# A drained job's close failed beside a silent machine

**Found by** a model that tested the ends of jobs.

**How it showed.** After a drain and a restore, 10 to 14 of 40 hosts got `HistoryChanged` from `close` if two servers were paused. All did if the cluster had stopped.

**Cause.** The close had one second to ask whether a restore or an accepted loss had begun the new history, and took silence for a loss.

**Fix.** The routes that announce a history now say so too. A host that has heard of it only from a shard asks for its whole timeout.

**Cost.** A field in the routes.

**Test.** `test_a_drained_job_that_has_heard_of_a_restore_needs_nobody_to_close` in `tests/jobs/test_end_of_a_job.py`.
