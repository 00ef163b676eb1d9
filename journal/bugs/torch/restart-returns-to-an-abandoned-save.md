# A restart returned to a save that the job had gone behind

**Found by** a model that tested the known issues.

**How it showed.** A job went back from save 20 to save 10 and crashed. Its restart resumed step 20.

**Cause.** The latest save was always the one with the highest number.

**Fix.** A roll-back marks the later saves as abandoned. They stay listed, and can be resumed by name.

**Cost.** None.

**Test.** `test_a_restart_does_not_return_to_a_save_that_the_job_has_gone_behind`, in `tests/pytorch/test_whose_saves.py`.
