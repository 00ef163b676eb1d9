# A restart loses a shard whose two copies each have a damaged block

Now [a stated limit](../../design/nothing-goes-before-its-replacement.md) of two holders. **Found by** a model that read [the mending of two copies](../../design/two-damaged-copies.md). A model that fixed the cluster reproduced it.

**How it shows.** Each holder has four bad bytes in a different row, and the cluster restarts. The shard is `lost`, though each row is sound somewhere.

**The cause.** A holder that cannot read a block at its start loads no rows. Mending needs both holders' indexes, which are only in memory.

**The attempt.** The merge that a restart would need is built, as `Salvager`: each row's newest copy from either holder, and a replay from the earlier header.
It is exact if every row is sound in one copy, and no lost block held tombstones.

**Why it is open.** A server cannot check either condition, since a block's ids and its kind are written only in that block.
With one random block taken from each of two small copies, the merge gave a wrong shard in 58 of 465 runs, with no error.
So servers do not use it, and [`embank salvage --with`](two-copies-could-not-be-salvaged-together.md) does.
Rebuilding the block from the partner's rows until its checksum holds would be a proof. That was not built: it needs the ids and their order, which a lost sector takes with it.

**The test.** `tests/cluster/test_two_damaged_copies.py` checks the limit as it is stated.
