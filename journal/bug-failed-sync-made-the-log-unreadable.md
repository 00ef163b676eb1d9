# One failed sync left a shard with one copy `lost`

**How it showed.** A sync failed and the server stopped. After each restart it logged "cannot be read: Input/output error", and counted the
replica as empty. Only the bytes of the failed append were unreadable, and only until the disk was mounted again.

**The cause.** The server dropped the failed pages from memory, but left the file at its new length. ext4 gives an error for such blocks.

**The fix.** After a failed sync the log is cut back to its last synced record, and no pages are dropped. A server that is about to stop waits up to
half a second for its other replicas to do the same. If it is killed sooner, the pages are still in memory, and the restart
[writes them again](bug-failed-sync-trusted-after-restart.md).

A read error in the log still counts as damage. Taking one for a torn write could lose acknowledged updates in silence. So a server that is killed in its failing sync,
and whose pages are evicted before it restarts, still needs its disk mounted again. That is a known issue.

**What it cost.** A server whose disk has failed may take half a second longer to stop.

**The test.** `a_failed_sync_leaves_nothing_in_the_log_that_cannot_be_read` in `crates/store/tests/recovery.rs`.
