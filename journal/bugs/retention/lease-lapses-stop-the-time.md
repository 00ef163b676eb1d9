# Short lapses of the lease stopped a healthy shard's time

**How it showed.** Found by an independent tester of the core. With steps of 25 MB on a link of 400 Mbit/s between the holders, or a backup that stopped for 0.25 s in every 0.9 s, a row with `ttl=30` was still there after 75 s.
The shard was healthy all along. Nothing was lost, but such a table grows until the servers are full.

**The cause.** A heartbeat waits behind a burst of the log, so the primary's lease lapsed for a moment in each. Every lapse passed for the start of an outage, and took a whole failure timeout off the time that was not yet logged.
With one in every second no tick was ever due.

**The fix.** That time is set aside. If only the lease was wanting, and is back within three quarters of a failure timeout and 1.5 s, up to a second of it is given back, and the lapse counts as service.
A longer lapse is an outage, as before.

**What it cost.** A cut between the holders of under about 0.9 s now ages rows, as a wait for a commit of that length already did.

**The tests.** `short_lapses_of_the_lease_do_not_stop_rows_from_ageing` and the one after it, in `crates/replica/tests/rounds/retention.rs`.
