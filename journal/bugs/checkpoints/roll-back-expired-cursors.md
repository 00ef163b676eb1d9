# A roll-back of all rows expired recent cursors

**Found by** models that tested restores.

**How it showed.** `export --since` raised `CursorExpired` for a cursor that was seconds old.

**Cause.** The shard forgot the ids that it had removed, since they outnumbered its rows.

**Fix.** A cursor from before a restore gets the whole shard.

**Cost.** See [the design](../../design/restore-by-twin.md).

**Test.** `test_the_delta_after_a_roll_back_has_all_rows_and_the_next_only_the_changed_ones`, in `tests/checkpoints/test_over_live_tables.py`.
