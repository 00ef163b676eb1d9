# The log that was kept for a dead server filled its partner's disk

**Found by** a model that tested the known issues.

**How it showed.** One server died, and no other had room for its copy. 32 MB of rows filled a disk of 700 MB, and the trainer got `UpdatesLost`.

**The cause.** The primary [kept its log](degraded-primary-never-trimmed.md) without a bound for as long as the dead server might return. A backup without rows never trimmed at all.

**The fix.** Each holder gives that log up when a write is refused for its disk, or the disk has been full for 5 s, which covers the writes of other shards
(`crates/replica/src/replication/kept_log.rs`). It holds while a shard is `rebuilding` too. The primary decides for both, and `Append` has a new field for that.
Our first version also gave up a log of a few entries, on a disk that something else had filled. That freed nothing, and the simulator then lost a shard with one bad disk.
So a log under 128 MiB, or under half the size of the rows, always stays.

**What it cost.** A server that returns after that needs a whole copy, and until it has one the primary's rows are the only ones. We chose that over refusing writes, which
loses updates after one fault where this takes two. A backup that had discarded its rows, and then trimmed its log, starts empty after a restart and reports its old files as damaged.

**The tests.** `either_holder_of_a_degraded_shard_...` in `crates/replica/tests/pair.rs`, and `test_a_degraded_shards_log_gives_way_to_writes`.

**Since undone,** because [it lost acknowledged updates](full-disk-gave-up-the-second-copy.md).
