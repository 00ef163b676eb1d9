# Dropping another table silenced a job's close

**Found by** a model that tested the fixes of closes and exits.

**How it showed.** A job whose history was over closed without an error, if its client first dropped a table outside the job.

**Cause.** One flag for each trainer said that it had been told. Any abandoned table set it, and so did any error, even a timeout.

**Fix.** It is noted for each table, and only by the error that ended that table, or by dropping or reopening that table.

**Cost.** None.

**Test.** `tests/jobs/test_end_of_a_job.py`: `test_dropping_another_table_does_not_silence_the_close`.
