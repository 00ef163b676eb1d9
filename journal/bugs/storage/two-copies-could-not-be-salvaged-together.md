# Salvaging both damaged copies did not give a shard's rows back

**Found by** a model that fixed the store, by reading the remedy for [a restart with two damaged copies](restart-with-two-damaged-copies.md).

**How it showed.** Each copy's output lacks the rows of its damaged block, or has them from an older copy or a new row. Nothing in the two outputs says which value is right.

**The cause.** Salvage read one copy at a time, and wrote no log positions.

**The fix.** `--with` names the other copy. Each row's newest saved copy counts, and the replay starts at the earlier header. Copies of different shards or histories, or whose logs do not meet, are refused.

**What it cost.** One flag. It needs no more memory than one copy does.

**The test.** `test_two_damaged_copies_together_give_every_row_its_latest_value` in `tests/cluster/test_salvage.py` follows the guide. `a_salvage_of_two_copies_is_exact_whichever_blocks_of_rows_one_has_lost` in `crates/shard/tests/shard/extents.rs` has random logs.
