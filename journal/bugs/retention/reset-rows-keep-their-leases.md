# Rows kept their long leases through a reset

**Found by** a model that tested loads and resets.

**How it showed.** A second trial on a table that was set back had 3.2% more log loss than the first.

**Cause.** A reset renewed the optimizer's state, but not the counts from which leases follow.

**Fix.** It renews each row's usage as lazily as its state, and the table's count of rounds and peak rate. A fence says that it does so, so older logs replay as before.

**Cost.** A field in fences, headers and manifests. Rows earn their leases again after a reset.

**Test.** `test_a_table_that_is_set_back_and_reset_trains_as_a_new_one` in `tests/jobs/test_loads.py`.
