# `steps_ahead` was too low after a crash during an outage of the store

**Found by** a model that reviewed an earlier fix, by reading.

**How it showed.** A job dropped 15 of 30 batches while its folder was out of reach, and died. Its restart left those out of `steps_ahead`, so batches reached the rows twice. The steps of a table that it had begun to train meanwhile were missed too.

**Cause.** Both are noted in files beside the save, and a step went on when that failed.

**Fix.** Steps that the store does not take go to the shards, before the step is handed over. A new log entry adds them to the counts of the job's own tables, which a resume reads anyway. Failing the step was the earlier bug, and waiting would stop training for as long as the store is out.

**Cost.** A new call and log entry in format 9. While the store fails, each such step takes a call to all shards, and `Moment.steps` includes it. If the cluster cannot be reached either, the next step tries again.

**Test.** `test_no_step_is_missed_if_the_job_dies_while_its_store_fails`, in `tests/pytorch/test_steps_ahead.py`.
