# A failover while one host waits for another ended a job that had lost nothing

Found by an independent tester of [the fix for a late host](bug-late-host-ended-a-healthy-job.md).

**How it showed.** As that bug, with a primary killed during the wait. The waiting host got `UpdatesLost`, though none of its rows had expired.

**The cause.** Any new connection counted as a cut, so the unsent half was dated by when its step was given. The shard had forgotten which ids expired since, and blamed a new id.

**The fix.** A host adds up its time without a connection, and only that counts as a delay (`crates/cache/src/shard/dating.rs`). A cut of over a sixteenth of `ttl` [is still told](bug-expiry-in-a-cut-went-untold.md).

**What it cost.** A silent cut counts only from when the host gives the connection up.

**The tests.** `nor_does_it_if_the_primary_changes_in_that_wait` and the test after it, in `crates/cache/tests/cache/expiry.rs`.
