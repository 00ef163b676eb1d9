# A save before the first step claimed another job's table

**Found by** a model that tested the known issues.

**How it showed.** Job A saved before its first step. Job B trained a table of A's model that A never used, and A's roll-back wiped B's 20 steps.

**Cause.** The save listed every table that was not frozen as the job's own.

**Fix.** A save lists the tables that were trained. Before its first gradient for any other, the job names that table in a file beside the save. See [whose-rows](../../design/whose-rows.md).

**Cost.** A step that first trains a table after a save writes one small file.

**Test.** `test_a_save_before_the_first_step_claims_only_what_the_job_goes_on_to_train`, in `tests/pytorch/test_whose_tables.py`.
