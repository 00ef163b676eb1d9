# A failover while one host waits for another can end a job that has lost nothing

Found by an independent tester of [the fix for a late host](bug-late-host-ended-a-healthy-job.md). It is open.

**How it shows.** As that bug, with a primary killed during the wait. The waiting host gets `UpdatesLost`, though none of its rows has expired.

**The cause,** from reading. Any new connection counts as a cut, so the unsent half is dated by when its step was given. The shard has forgotten which ids expired since, and blames a new id.

**Why the check stays.** It came with [telling of expiries in a cut](bug-expiry-in-a-cut-went-untold.md). Without it any cut can lose a row in silence, while this error needs a late host, a wave of expiry and a failover at once.

**Left to try.** A host could say which of its ids had no row when it read them.

**The test.** `nor_does_it_if_the_primary_changes_in_that_wait` in `crates/cache/tests/cache/expiry.rs` is expected to fail.
