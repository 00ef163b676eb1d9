# A late module of a long forward pass served deleted rows

**Found by** a review of 0.5.

**How it showed.** A model that worked for two seconds between two modules got a row that had been deleted at the start of those seconds.

**Cause.** The first module fetched the rows of all. They were later checked only against the client's own writes.

**Fix.** The cache tells how old its news of the rows was, and rows beyond the delay are looked up again: see [rows that Python keeps](../../design/rows-that-python-keeps.md).

**Cost.** One look at the clock for each call. With `max_read_delay=0`, each module takes a round trip of its own.

**Test.** `test_a_late_module_serves_no_row_that_was_deleted_a_read_delay_ago` and `test_rows_that_are_looked_up_again_change_no_bit` in `tests/pytorch/test_kept_rows.py`.
