# Copies from before a job were served after it

**Found by** a model that tested the cache and jobs.

**How it showed.** Another thread looked rows up while a job was being declared. After the job, lookups gave those rows, without the job's updates.

**Cause.** The client's own cache dropped its copies only as the job began.

**Fix.** It drops them when the job ends too.

**Cost.** Nothing.

**Test.** `tests/jobs/test_end_of_a_job.py`: `test_no_copy_from_before_a_job_is_served_after_it`.
