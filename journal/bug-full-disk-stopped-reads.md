# A disk with no byte free stopped its shards' reads after two seconds

**How it showed.** On a busy machine, `test_a_disk_that_something_else_fills_to_the_last_byte` now and then waited in vain for a read. The coordinator had begun a new epoch of the shard, which never became active.

**The cause.** A server whose disk stays full hands its shards on. With no other server to take its place, the coordinator made the backup the primary and the full server the backup.
That lets no write through, since either holder's disk refuses it. And an epoch begins with an entry in both logs, for which there was no room. A sync that had waited for room for eight failure timeouts led to the same swap.

**The fix.** A full disk, stalled or not, now costs a pair the same in either role, so the pair stays as it is unless the full server can leave it.

**What it cost.** Nothing. A primary that fails while its backup's disk has no byte free still cannot be replaced until there is room, since the backup has to log the new epoch.

**The test.** `a_full_disks_shards_stay_as_they_are_…` in `crates/placement/tests/decisions.rs`, and `test_and_reads_go_on_though_it_stays_so` in `tests/cluster/test_full.py`.
