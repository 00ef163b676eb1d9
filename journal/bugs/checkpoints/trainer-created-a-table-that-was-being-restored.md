# A trainer created a table that was being restored

**Found by** a model that tested restores by hidden twin.

**How it showed.** A trainer that started while a new cluster was being restored trained an empty table, and the restore failed at its end with `TableExists`.

**Cause.** A hidden twin did not reserve its name.

**Fix.** A coordinator answers `Unavailable` to whoever looks for or creates a table that a restore is about to add, so the caller waits, as it did in 0.3.

**Cost.** After a killed restore the name stays reserved for about 30 s. Another restore, or an import with `overwrite`, can take it at once.

**Test.** `test_a_trainer_waits_for_a_table_that_a_restore_is_about_to_add`, in `tests/checkpoints/test_all_or_nothing.py`.
