# A row expired under a job's open step

**Found by** a model that tested retention.

**How it showed.** A gradient that `update` had got in time trained a fresh row, and nobody was told.

**Cause.** The gradients stayed in Python, undated, until `step`.

**Fix.** A step's first `update` has the cache date the step (`Control::DateStep`).

**Cost.** One more call to the cache in each such step. `update` in a job can now raise if the agent is lost or paused.

**Test.** `test_an_update_in_a_jobs_open_step_finds_its_row_or_is_reported` in `tests/jobs/test_pauses_in_training.py`.
