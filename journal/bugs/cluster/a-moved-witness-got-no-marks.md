# A witness at a new address got no marks

**How it showed.** Noted by the developer of [the fix for a restarted witness](a-restarted-witness-took-no-marks.md), and then shown on real processes. The third server came back at another address while the coordinator or etcd was down.
It got no marks for the rest of the outage, so two old disks would have passed.

**The cause.** Primaries send marks to the address in the map, which cannot change in an outage.

**The fix.** Until a map names its run, a server asks those whose witness it is, by its saved map, as often as they would send (`crates/node/src/server/witness.rs`).
It takes only marks of the pairs in that map. A later pair's would replace what may be the [only proof of a loss](late-word-of-old-disks-was-ignored.md).

**What it cost.** One more field in a message, and about four short connections in 10 s from such a server. An ordinary start is over before the first.

**What stays.** A witness that has moved, and has also missed a shard's last change of holders, counts as away for that shard.

**The tests.** `test_a_third_server_notices_two_disks_from_the_coordinators_outage` and `test_a_witness_that_moves_while_etcd_is_down_gets_its_marks` in `tests/cluster/test_lost_map.py`.
