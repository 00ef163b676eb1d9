# A wait before a cut hid an expiry early in the cut

Found by an independent tester of [the fix for a wait after a cut](wait-hid-an-expiry-in-a-cut.md) (`0e9c4b28`).

**How it showed.** Under a `ttl` of 128 s, a host had waited 34 s for another, and 20 rows of its step were overdue and spared. Its connection was reset for 3.5 s, in which those rows and 200,000 others expired.
The 20 started afresh, and the job closed without an error.

**The cause.** The wait was excused until 4 s before the cut showed, and the shard adds a sixteenth of `ttl` to that. The margin presumes a row that is not yet due, but a spared one goes at the next sweep.
A last part that had been sent kept its whole excuse through a cut, with the same result.

**The fix.** Any lost connection ends the excuse altogether, both for a part that is still to be built (`crates/cache/src/shard/dating.rs`) and for one that is sent again (`crates/cache/src/stream/pushes.rs`).
Subtracting the margin would have rested on a guess of how long a silent cut takes to show.

**What it cost.** [The false alarm](failover-in-a-wait-ends-a-job.md) is back for rows that expired before a failover, and two tests of that are expected to fail. It now also comes if the failover meets the last part on its way.
No format has changed. The simulator's rule that a retry changes nothing leaves out `waited_ms`, as it does a push's other dates.

**The tests.** `nor_does_a_wait_before_a_cut_hide_one_at_its_very_start` and the test after it, in `crates/cache/tests/cache/expiry.rs`.
