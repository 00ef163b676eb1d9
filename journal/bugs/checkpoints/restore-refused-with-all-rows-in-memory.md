# Servers that keep all rows in memory refused a restore once they were half full

**Found by** a model that tried the known issues, after a shard's loss. A second reader of changed tests found the same with no loss.

**How it showed.** Under `--min-in-memory 1`, a restore of the very rows that the cluster had raised `Full`: 130 MB of rows in 180 MB of memory.

**The cause.** The share applied to the live table and to its hidden twin together, though only one of them stays.

**The fix.** The two count once, so the excess waits on disk until the switch, or until the twin is dropped. A replica with less than its share in memory then reads rows back by itself.
The estimate before a restore goes by what each shard holds, since an emptied one has nothing to replace.

**What it cost.** During such a restore, and briefly after it, reads may wait for the disk.

**The test.** `test_a_restore_over_the_live_table_fits_on_servers_of_the_guides_size` in `tests/checkpoints/test_under_load.py` is back at 180 MB. The script with the lost shard passes too.
