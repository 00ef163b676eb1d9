# A restart loses a shard whose two copies each have a damaged block

Open. **Found by** a model that read [the mending of two copies](../../design/two-damaged-copies.md). A model that fixed the cluster reproduced it.

**How it shows.** Each holder has four bad bytes in a different row, and the cluster restarts. The shard is `lost`, though each row is sound somewhere.

**The cause.** A holder that cannot read a block at its start loads no rows. Mending needs both holders' indexes, which are only in memory.

**Why it is open.** No fix was built. A holder would have to load part of a shard without knowing which ids it lacks, and merge it with another part at another position of the log. That is a new kind of recovery, whose mistakes would be wrong rows.

**The test.** `test_two_copies_with_different_bad_pages_survive_a_restart` in `tests/cluster/test_rows_on_disk.py` is expected to fail.
