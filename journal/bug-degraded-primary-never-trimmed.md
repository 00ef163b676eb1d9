# A `degraded` shard's log filled its primary's disk

**How it showed.** Seen by reading, and then in a test: the primary kept its whole log even on a full disk, and so refused the writes of all of its server's shards.

**The cause.** A primary keeps the log since another replica last had the rows, so that a new backup can take all of it. Together with the disk of the holder that died, that makes up the shard.
A degraded shard's backup gets no rows, so that point never moved.

**The fix.** Once its disk is down to the reserve, the primary trims what the backup has saved. The backup still keeps it all. Until then the primary does too, since it is what protects the shard if that backup is replaced.

**What it cost.** After such a trim, a holder that comes back needs a whole copy, and a new backup gets only the later log.

**The test.** `a_degraded_shards_primary_trims_its_log_...` in `crates/replica/tests/pair.rs`.
