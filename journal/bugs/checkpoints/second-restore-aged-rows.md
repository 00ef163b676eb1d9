# A second restore made a shard's rows expire

**Found by** models that tested restores.

**How it showed.** After a restore of a checkpoint that followed a crash, and then of the one before it, a table with a `ttl` of 30 s lost rows that were 6 s old.

**Cause.** Rows that stayed in place were aged by the difference between the two checkpoints' clocks.

**Fix.** No row stays. Each gets its saved stamp, beside its checkpoint's clock.

**Cost.** See [the design](../../design/restore-by-twin.md).

**Test.** `test_rows_get_back_their_saved_ages_whether_they_stayed_or_were_loaded`, in `tests/checkpoints/test_over_live_tables.py`, covers the ages, but not the crash.
