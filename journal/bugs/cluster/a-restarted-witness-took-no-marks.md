# A witness that restarted in an outage of the coordinators took no marks

**How it showed.** Of three servers, the one without a copy was restarted while the coordinator was down, and ran for the rest of the outage. Both holders' disks were then put back to its start.
The shard passed for healthy, and served 1 of 726 acknowledged updates. Found by an independent tester of [the marks](old-disks-hide-more-than-a-minute.md).

**The cause.** A server took no connections until a coordinator had confirmed its identity. And one that takes any free port had a new one, which only a new map could have told the primaries.

**The fix.** A server that has waited 2 s for a coordinator takes and saves marks meanwhile (`crates/node/src/server/witness.rs`). It takes only those that are addressed to its folder's cluster and id,
as a running server does, so it can call no other shard lost than that would. It names them to the coordinator while it reads its own disk, like those of its last run.
If it takes any free port, it listens for them on the one that its saved map names, until a coordinator answers.

**What it cost.** Such a server hangs up on all other callers at that port, who dial again. They used to wait on an open connection, or be refused. The file `marks` can change before a coordinator has accepted the folder.

A witness that has moved to another host or fixed port [asks for its marks](a-moved-witness-got-no-marks.md).

**The test.** `test_a_third_server_notices_two_disks_from_the_coordinators_outage` in `tests/cluster/test_lost_map.py`.
