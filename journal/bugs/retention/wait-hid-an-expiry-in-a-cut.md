# A wait after a cut hid an expiry in the cut

Found by an independent tester of [the fix for a failover in a wait](failover-in-a-wait-ends-a-job.md), which had brought it (`dc4e15c5`).

**How it showed.** Under a `ttl` of 64 s, a host was cut off for 22 s in a step, and then waited 25 s for another. 20 rows of its step expired in the cut, and then 200,000 others.
The 20 started afresh, and the job closed without an error. So it did after a pause of 26 s.

**The cause.** The host added up all its time with a connection, and the shard excused that much from the step's date on. So a wait after a cut excused the cut itself, once the shard had forgotten the ids.

**The fix.** Any lost connection ends the excuse (`crates/cache/src/shard/dating.rs`). A first fix kept the wait up to the cut, which [left a hole](wait-hid-an-expiry-early-in-a-cut.md).

**What it cost.** The false alarm is back, and is a known issue again. No format has changed.
A pause that leaves the connection standing is [still open](expiry-untold-under-a-waiting-step.md).

**The tests.** `a_wait_after_a_cut_does_not_hide_a_forgotten_expiry_in_the_cut` and the test after it, in `crates/cache/tests/cache/expiry.rs`.
