# A warm-started job signed its table over to the save's job

**Found by** a model that tested the fixes of whose rows a job may destroy.

**How it showed.** That job's next roll-back wiped 20 steps of a table which it had never trained.

**Cause.** Every resume noted its newly trained tables for the save's run.

**Fix.** It does so only if it goes on with all of that run's tables, and until it saves elsewhere. One that shows neither sign cannot be told from a restart.

**Cost.** None.

**Test.** `test_a_warm_started_job_does_not_sign_its_table_over_to_the_saves_job`, in `tests/pytorch/test_whose_tables.py`.
