# A copy from the middle of an import dropped the replaced table

**Found by** the model that fixed [the same for restores](old-copy-is-emptied-by-a-missed-restore.md), which left this gap.

**How it showed.** Disks from the middle of an import were the last ones left. They served its 30 rows, and zeros for the other 70.

**The cause.** A shard told a finished load by its origin, which only a restore gives.

**The fix.** A shard notes for itself that it has had a load's last entry, and gives up the replaced rows only then.

**What it cost.** One more flag for each table in a shard's header.

**The test.** `tests/checkpoints/test_missed_load.py`, with `end of import`, seen failing without the fix.
