# `lookup_many` failed on two empty slices of one `out` buffer

**How it showed.** A batch that lacked two fields raised `TypeError`, if its outputs were made by `np.split`.

**The cause.** The native module borrows each output for writing, and two empty views of one buffer count as overlapping.

**The fix.** An empty output is not lent: a new empty array takes its place.

**The test.** `test_tables_without_ids_may_have_empty_slices_for_outputs` in `tests/client/test_tables.py`.
