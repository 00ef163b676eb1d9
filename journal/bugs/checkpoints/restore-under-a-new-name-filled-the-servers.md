# A restore under another name filled the servers

**Found by** models that tested restores.

**How it showed.** The live job stalled for 5 s, and with a short timeout lost updates.

**Cause.** The room was checked only if a table was replaced, and without the disk's reserve.

**Fix.** It is checked for all rows of the restore, whenever the cluster has any table.

**Cost.** See [the design](../../design/restore-by-twin.md).

**Test.** `test_a_restore_that_does_not_fit_is_refused_with_the_live_table_untouched`, in `tests/checkpoints/test_under_load.py`.
