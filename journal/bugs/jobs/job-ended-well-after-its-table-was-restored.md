# A job ended well after its table alone was restored

**Found by** a model that tested the fixes of closes and exits.

**How it showed.** After another's restore of named tables, `drain` and `close` succeeded with 0 of 5 steps left.

**Cause.** Both looked only at the cluster's history, which such a restore keeps. A close did not ask even for that.

**Fix.** Both ask a coordinator for its tables, and raise `HistoryChanged` if a table that the job trained has a successor. A close asks after its flush. After a plain drop a drain raises `TableDropped`. A close does not, since ranks may clean up while others close, and nobody can then read wrong rows.

**Cost.** One listing for each drain and each close of a job, and half a second if no coordinator answers. It has since come to [ask the servers](restore-missed-without-a-coordinator.md).

**Test.** `tests/jobs/test_end_of_a_job.py`: `test_a_job_is_told_once_that_its_table_alone_was_restored`.
