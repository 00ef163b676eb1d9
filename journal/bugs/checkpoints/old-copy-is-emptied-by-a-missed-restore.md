# A copy from before a restore dropped all of the table's rows

**Found by** a model that tested the operator's tools. Restoring by a hidden twin had brought it.

**How it showed.** After a roll-back, `accept-loss` from an older copy served an empty table, and so did the recipe for going back to the right disks.
Two disks that were seconds old did so with no warning. A copy from the middle of the restore served a third of the rows, under the checkpoint's moment.

**The cause.** A shard dropped the replaced table on the catalog's word, whether or not its own log had the new rows.

**The fix.** A restore names its checkpoint and moment to a shard only after the last row. If a primary has never heard of the twin, or lacks that last entry,
it logs a catalog in which the new table inherits the old one's rows and counts. So such a shard has lost the restore, like any other late entry, and nothing older.
Refusing the copy was rejected: it would keep the shard's other tables down, and could not help where nobody notices the old disks.

**What it cost.** One more request to each shard in a restore.
A table that was replaced by one of another shape starts empty.

**The tests.** `tests/checkpoints/test_missed_load.py`, and `a_shard_gives_up_a_replaced_table_only_if_it_has_the_whole_load` in `crates/shard/tests/shard/heirs.rs`.
