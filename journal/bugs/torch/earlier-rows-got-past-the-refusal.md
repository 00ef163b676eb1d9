# An earlier run's rows got past the refusal

**Found by** a model that tested this release's fixes.

**How it showed.** A new run trained on them after `save_tables` and a restart, or after it had resumed with `strict=False` from a save without that table.

**Cause.** `save_tables` did not look at the marks, and a resume took all of them off.

**Fix.** It raises as `save` does, and a resume asks only for its save's tables.

**Cost.** A job that gains a table, and rolls back before its next save, must pass `if_exists`.

**Test.** `test_so_does_a_save_from_which_a_restart_would_go_on` and `test_a_resume_asks_only_for_the_tables_of_its_save`, in `tests/pytorch/test_earlier_runs.py`.
