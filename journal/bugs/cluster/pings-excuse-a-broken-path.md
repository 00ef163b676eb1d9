# A path that spared pings stalled shards for over 30 s

**Found by** a model that tested the known issues.

**How it showed.** Two servers dropped each other's TCP packets, or only large ones. Their shards stood still for 31 to 35 s.

**The cause.** Answered pings excuse a silent follower for 30 s, because one congested connection can be silent for that long.

**The fix.** While a follower is stalled, its primary opens two new connections a second, and has 2,000 bytes echoed on each. If none of 16 succeeds, pings excuse nothing. The stall is now 10 s.

**What it cost.** Those connections, on a link that may be congested.

**The test.** `test_a_path_that_spares_pings_gets_other_pairs` in `tests/cluster/test_bad_paths.py`.
