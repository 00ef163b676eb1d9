# Restoring one table made the restore of all fail

**Found by** models that tested restores.

**How it showed.** The other tables stayed closed. A job that restarted with a roll-back was enough.

**Cause.** A restore took over any table, and the earlier one gave up all of its own.

**Fix.** A restore or import takes over only from a restore whose tables are all among its own, and otherwise waits: for 30 s if that one's caller is dead.

**Cost.** See [the design](../../design/restore-by-twin.md).

**Test.** `test_one_tables_restore_waits_for_that_of_all_however_slow_that_is`, in `tests/checkpoints/test_all_or_nothing.py`.
