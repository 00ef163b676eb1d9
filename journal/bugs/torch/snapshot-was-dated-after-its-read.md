# Evaluation served deleted rows past the read delay

**Found by** a review of 0.5.

**How it showed.** A converted table of a million rows gave deleted values for well over `max_read_delay`.

**Cause.** The copy of a small table was dated when its read had ended, though the first shards had answered a whole read earlier.

**Fix.** It is dated when it is asked for: see [rows that Python keeps](../../design/rows-that-python-keeps.md).

**Cost.** A table that takes longer than the delay to read is in effect not kept.

**Test.** `test_a_small_tables_rows_are_as_old_as_the_beginning_of_their_read` in `tests/pytorch/test_kept_rows.py`.
