# A failover while one host waits for another can end a job that has lost nothing

Found by an independent tester of [the fix for a late host](late-host-ended-a-healthy-job.md). It is open.

**How it shows.** As that bug, with a primary killed during the wait. The waiting host gets `UpdatesLost`, though none of its rows has expired.

Another tester saw it after a pause of 4 s and a failover 16 s later, for rows that had expired between the two.

**The cause.** Any lost connection ends the excuse of a wait, so every expiry since the step was given counts. The shard has forgotten which ids went, and blames a new id.
It then sees just what it sees of a row that went in the cut.

**What was tried.**

- Counting only the time without a connection (`dc4e15c5`). That [hid real losses](wait-hid-an-expiry-in-a-cut.md), which is worse.
- Excusing the wait up to 4 s before its first cut (`0e9c4b28`). That [hid others](wait-hid-an-expiry-early-in-a-cut.md).
- Excusing the whole wait if the round's notices never stopped for over 4 s. It passed its tests and was dropped: by reading, a row that is overdue can be swept in however short a gap.

**Left to try.** A round's notice could say from which entry on it has spared the named ids, and a push could carry that stretch. That needs new fields.

**The tests.** Three in `crates/cache/tests/cache/expiry.rs` are expected to fail: `nor_does_it_if_the_primary_changes_in_that_wait`, `a_long_outage_of_the_shard_in_such_a_wait_...` and `a_failover_ends_no_job_though_...`.
