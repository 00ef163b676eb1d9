# A roll-back filled a table that another job was restoring

**Found by** a model that tested saves.

**How it showed.** Production's table was served with 11,361 of 56,603 updates, from an experiment's old save.

**Cause.** A table that was not being served was taken for lost.

**Fix.** Only a table that the catalog does not list at all is lost.

**Cost.** None.

**Test.** `test_a_table_that_is_listed_as_being_restored_is_not_taken_for_lost`, in `tests/pytorch/test_whose_tables.py`.
