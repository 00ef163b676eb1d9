# A drain or close missed a restore while no coordinator answered

**Found by** a model that read the code, and reproduced by the one that fixed it.

**How it showed.** Another client restored the job's table, and the coordinator was then paused. `drain` and `close` succeeded, with the job's steps gone.

**Cause.** Both gave a coordinator half a second, and took silence for good news.

**Fix.** They ask any server that is a confirmed primary (`ServerCall::Tables`), by the latest routes of the job's cache. If none answers within the timeout, they raise `Unavailable`. Waiting longer for a coordinator would have made a drain need one.

**Cost.** With the whole cluster out of reach, they wait and raise where they succeeded. A close still does without an answer if the job was drained, if an error is ending it, or if [a `local()` cluster has ended](close-took-a-restart-for-the-end.md).

**Test.** `tests/jobs/test_end_of_a_job.py`, from `test_a_job_is_told_of_a_restore_though_no_coordinator_answers` on.
