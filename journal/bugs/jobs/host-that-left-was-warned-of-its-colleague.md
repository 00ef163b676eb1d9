# A host that had left its job was warned of its colleague

**Found by** a review of 0.5.

**How it showed.** A free-running host closed its job and looked rows up while the other still trained. It was warned that someone else writes the table. A test that met this had been given a barrier.

**Cause.** Outside the job a colleague's pushes are a stranger's, and the client still listed the table as one that it trains.

**Fix.** Writes after a job's close count only once the client trains the table again. The barrier is gone.

**Cost.** None.

**Test.** `tests/jobs/test_host_that_left.py`.
