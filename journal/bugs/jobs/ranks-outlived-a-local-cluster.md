# Ranks that shared another's `local()` cluster failed at their end

**Found by** a model that tested [the fix of a close during a restart](close-took-a-restart-for-the-end.md), which caused it.

**How it showed.** Ranks that had connected to rank 0's address, flushed, and closed after it, waited out their timeout and raised `Unavailable`.

**Cause.** Only the process that had called `local()` took refused connections for the cluster's end.

**Fix.** A local cluster's coordinator tells every client what it is, in the routes. The process's own list of clusters is gone.

**Cost.** A field in the routes. A close after the end of a local cluster still cannot tell of a restore.

**Test.** `test_a_flushed_job_closes_quietly_after_another_programs_local_cluster` in `tests/jobs/test_end_of_a_job.py`.
