# A restore of the cluster kept jobs on other tables from skipping ahead

**Found by** a model that followed the manual as a newcomer.

**How it showed.** After a restore of a whole checkpoint, `resume(tables="skip ahead")` raised `RowsMismatch` even for tables that the checkpoint lacked, whose rows were untouched.

**Cause.** A moment's branch went by the cluster's history, which such a restore renews.

**Fix.** The restore notes the old history in each table that it spares, and that table's moments go on by it. An accepted loss clears the note. Stored moments keep their meaning.

**Cost.** One more field in the catalog.

**Test.** `test_a_table_that_whole_restores_spare_follows_its_earlier_moments`, in `tests/checkpoints/test_moments.py`.
