# A step in windows did not count its lost updates

**Found by** `make chaos`, seed 810000, in `fill_disk`.

**How it showed.** A server stayed full under a job in windows. The next step raised `JobEnded`, where the guide promises `UpdatesLost` with counts. Only `close()` told those. No acknowledged update was lost.

**Cause.** A step in windows first asks its cache for hot rows. That question fails once the job has ended, so the step never reached the hand-over, which reports losses.

**Fix.** Such a step goes on to the hand-over, as it already did when it found its agent gone.

**Test.** `test_a_step_that_finds_the_job_ended_by_a_full_server_counts_the_lost_updates` in `tests/jobs/test_windows.py`.
