# Two old disks could hide the loss of more than a minute's updates

**How it showed.** By reading, and then in the simulator: both holders returned with disks that were 65 s old, and a new coordinator let them serve.

**The cause.** A new coordinator has only the map's record of each shard's position to compare them with. That was renewed every 60 failure timeouts, so every ten minutes under `--failure-timeout 10`.
And it is not renewed at all while the coordinators or etcd are down, though training goes on.

**The fix.** The record is renewed once a minute at least, whatever the timeout.

**What it cost.** With a failure timeout over 1 s, the map is written as often as it is by default.

**The outage** was left open at first. It is now fixed wherever a third server is left. Every ten failure timeouts, or 20 s at most, a primary sends
what it has committed to up to four witnesses (`placement/src/marks.rs`). They save these marks and report them, even while they are still reading their own disks. The coordinator treats a mark like the map's record.
This goes on with or without an outage, since a server cannot tell whether the record is being renewed. A coordinator that stays up without etcd needs no witness: it always went by what it had heard.

**Why no sound shard is called lost.** A mark names the run that made it, and counts only if that run is a holder of the active epoch and the position is of that epoch or an earlier one.
So it says what that holder's own report would have said, and those were always believed. An accepted loss begins a later epoch, whose every entry is beyond all earlier marks.

**What that cost.** Up to four short connections from each server in 10 s, and as many small synced writes. Reports are about 30 bytes longer for each mark that the map lacks.
If both holders have restarted while another server is silent, the shard waits until that one is declared dead: one failure timeout, or five if most are silent.
Three messages have a new field, which older builds skip, and a data folder has a new file, `marks`, which it can do without.

**What stays open.** Take a cluster of two servers, or one whose witnesses are away or were put back too. Put both disks back to a moment in the outage, and restart the coordinator.
Every disk and memory that the coordinator can reach is then exactly as it would be had all power failed at that moment, after which the shard must serve. So no rule can tell the two apart.
The ways out each break a promise: to stop training a minute into the outage, or to keep a shard with two sound copies down until a dead third server returns.

A witness that returns after the shard has gone on, or a standby coordinator that outlived the leader, now [has the loss reported](late-word-of-old-disks-was-ignored.md).

**The tests.** `disks_that_are_a_minute_old_are_noticed_whatever_the_failure_timeout` in `testing/sim/tests/scenarios.rs`, and those after it, of which the last is expected to fail.
On real processes, `test_a_third_server_notices_two_disks_from_the_coordinators_outage` in `tests/cluster/test_lost_map.py`.
