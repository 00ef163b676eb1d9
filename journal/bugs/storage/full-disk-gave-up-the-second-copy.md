# A disk that was full for a moment gave up the second copy

**Found by** a review of 0.5. The simulator had found it twice before, and its checker had been loosened each time.

**How it showed.** A backup died with its disk intact, and a new one began to copy the rows. The primary's disk, or the new backup's, was then full for a few seconds. When the primary's machine was lost later, acknowledged updates were gone, although only one disk was.

**The cause.** During a rebuild the second copy is the old backup's rows together with the log since. Either holder [gave that log up](kept-log-fills-the-disk.md) at the first write that its disk refused, and went on trimming afterwards.
A restore that was short of room did the same, and so did a primary that kept its log for a restarting third holder.

**The fix.** By [the rule](../../design/no-copy-is-spent.md), the log stays until the backup is whole, or the map says that no other server can have rows for it. `keeps_log` now says so for every shard that is not fully replicated, so `embank forget` frees the log on both holders, during a copy too.
The checker's two excuses are gone.

**The tests.** `a_full_primary_keeps_the_log_...`, `old_rows_and_a_new_backups_log_outlive_the_primary_...` and `that_log_gives_its_room_...` in `testing/sim/tests/sim/kept_copies.rs`, and `test_a_degraded_shard_refuses_writes_until_no_server_needs_its_log`.

**What it cost.** With a dead server and no room for its copy, the log fills the disk in the end, and writes are refused until an operator acts.
