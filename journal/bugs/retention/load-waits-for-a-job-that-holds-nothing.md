# A load waited for a job that held nothing of its table

**Found by** a model that tested loads.

**How it showed.** It raised `Conflict` 300 steps after the job's last gradient for the table.

**Cause.** A primary kept one step for each host by which all tables would be drained.

**Fix.** It keeps one for each table, in runs.

**Cost.** A merge of those runs in each step.

**Test.** `test_a_job_holds_up_only_the_loads_of_tables_that_it_may_hold_gradients_for` in `tests/jobs/test_loads.py`.
