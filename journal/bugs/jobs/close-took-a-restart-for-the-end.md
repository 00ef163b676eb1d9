# A close took a restarting cluster for one that had ended

**Found by** a model that tested the ends of jobs.

**How it showed.** A restore undid an undrained job's steps, and all nodes then restarted. The job's `close` succeeded.

**Cause.** Refused connections at every node counted as good news. That was meant for a `local()` cluster that has ended.

**Fix.** A client is [told](ranks-outlived-a-local-cluster.md) if `local()` runs its cluster. For any other, the close waits for an answer.

**Cost.** An undrained job that is closed after someone else has stopped its cluster waits out its timeout, and raises `Unavailable`.

**Test.** `test_a_job_does_not_take_a_restarting_cluster_for_one_that_has_ended` in `tests/jobs/test_end_of_a_job.py`.
