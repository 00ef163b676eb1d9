# A `degraded` shard's log filled its primary's disk

**How it showed.** Seen by reading, and then in a test: the primary kept its whole log even on a full disk, and so refused the writes of all of its server's shards.

**The cause.** A primary keeps the log since another replica last had the rows, so that a new backup can take all of it. Together with the disk of the holder that died, that makes up the shard.
A degraded shard's backup gets no rows, so that point never moved.

**The fix.** Once its disk is down to the reserve, the primary trims what the backup has saved. The backup still keeps it all. Until then the primary does too, since it is what protects the shard if that backup is replaced.

**What it cost.** After such a trim, a holder that comes back needs a whole copy, and a new backup gets only the later log.

**The test.** `a_degraded_shards_primary_trims_its_log_...` in `crates/replica/tests/pair.rs`.

## The trim could lose the shard

**How it showed.** A holder died, the shard was degraded, and the primary's disk was full for a moment. The holder came back with its disk, and the primary then died. The shard was `lost`,
although the runbook says that it survives if that holder is back.

**The cause.** The holder's rows and the backup's log made up the shard. But the primary could no longer send the log, so the holder put its rows aside, or on a full disk deleted them, and began a copy.
A backup that was replaced after a trim broke the chain in the same way.

**The fix.** The coordinator says in the map, as `keeps_log`, whether another server reports rows that the backup's log carries on from, or is silent and not forgotten. The primary trims only if not.

**What it cost.** Until the dead holder is back or forgotten, or a copy fits somewhere, the log can fill the primary's disk, as it does the backup's. Writes are then refused and nothing is lost.

That is a known issue, shown by `test_a_degraded_shards_log_gives_way_to_writes`, which also checks that `embank forget` ends it.

**A corner of that.** A holder that died while it was being drained left the map as soon as it was replaced, and so counted as forgotten. A drain that finds no room leads there.
Now such a server stays in the map until all shards have two copies without it, or an operator forgets it. Started again, it is in service, as before.

**The test.** `test_a_degraded_shard_outlives_its_primary_once_its_old_holder_is_back` in `tests/cluster/test_no_room.py`, `a_degraded_shards_log_is_kept_until_...` in
`crates/placement/tests/decisions.rs`, and `a_degraded_shards_primary_keeps_its_log_...` in `pair.rs`.

## A reserve that one push can exceed

With `--disk-reserve 16MiB`, pushes of 20 MB and a disk of 220 MB, which is less than [the guide](../../../docs/operate/deployment.md) asks for, the primary refused writes until some disk was freed.
A healthy shard does the same. One push took the reserve, and what was left was less than the extent that the flush had to write before the log could go.
[The storage notes](../../../docs/internals/storage.md) say that it waits then. With the default reserve the same load went on, on a disk of 460 MB.
