# Two old disks could hide the loss of more than a minute's updates

**How it showed.** By reading, and then in the simulator: both holders returned with disks that were 65 s old, and a new coordinator let them serve.

**The cause.** A new coordinator has only the map's record of each shard's position to compare them with. That was renewed every 60 failure timeouts, so every ten minutes under `--failure-timeout 10`.
And it is not renewed at all while the coordinators or etcd are down, though training goes on.

**The fix.** The record is renewed once a minute at least, whatever the timeout.

**What it cost.** With a failure timeout over 1 s, the map is written as often as it is by default.

**What stays open.** The outage. Take a cluster of two servers, and put both disks back to a moment in it. Every disk and the map are then exactly as they would be had all power failed at that moment,
after which the shard must serve. So nothing can tell the two apart, except a trainer that stayed up, which does. The only other way is to stop training a minute into the outage, though it is promised to go on.
In a larger cluster a third server could keep the record. That is a new protocol, and was not tried.

**The tests.** `disks_that_are_a_minute_old_are_noticed_whatever_the_failure_timeout` in `testing/sim/tests/scenarios.rs`, and the one after it, which is expected to fail.
