# An evaluator's load took a running job's rows back

**Found by** a model that tested the known issues.

**How it showed.** `load_state_dict(best)` in an evaluator took the live rows from step 10 to step 3, with no error.

**Cause.** Only a frozen table was protected from loads.

**Fix.** A load that would change a table which only others have trained raises, unless it is inside `replace_current_rows()`.

**Cost.** A job that restarts from an older state dict needs that block. So do the testers' scripts that load over a dead attempt, or beside a job that holds nothing.

**Test.** `test_an_evaluator_does_not_take_a_running_jobs_rows_back`, in `tests/pytorch/test_whose_steps.py`.
