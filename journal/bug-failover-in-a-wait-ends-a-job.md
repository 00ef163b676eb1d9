# A failover while one host waits for another can end a job that has lost nothing

Found by an independent tester of [the fix for a late host](bug-late-host-ended-a-healthy-job.md). It is partly fixed.

**How it showed.** As that bug, with a primary killed during the wait. The waiting host got `UpdatesLost`, though none of its rows had expired.

**The cause.** Any new connection counted as a cut, so the unsent half was dated by when its step was given. The shard had forgotten which ids expired since, and blamed a new id.

**The fix.** The wait up to the first lost connection is no delay (`crates/cache/src/shard/dating.rs`). So rows that expired before a failover end no job, as in the tester's case.

**What stays open.** Rows that expire later in the wait still do, once the shard has forgotten their ids. It then sees just what it sees of a row that went in the cut.

**What was tried.**

- Counting only the time without a connection (`dc4e15c5`). That [hid real losses](bug-wait-hid-an-expiry-in-a-cut.md), which is worse.
- Excusing the whole wait if the round's notices never stopped for over 4 s. It passed its tests and was dropped: by reading, a row that is overdue can be swept in however short a gap.

**Left to try.** A push could also say when its last cut ended and its ids were spared again. That needs another field.

**The tests.** `nor_does_it_if_the_primary_changes_in_that_wait` and the test after it, in `crates/cache/tests/cache/expiry.rs`. `a_failover_ends_no_job_though_very_many_other_rows_expire_later_in_the_wait` is expected to fail.
