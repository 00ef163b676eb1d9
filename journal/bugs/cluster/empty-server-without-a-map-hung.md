# An empty server neither joined nor exited after a lost map

Found by an independent tester of the core.

**How it showed.** The map was lost, and an empty server started a moment before the old ones. It was refused ten times a second for good, where the runbook says that it exits and joins when started again.

**The cause.** It had its id from the blank cluster, but no map yet when the real one was adopted. It exited only if it had a blank map.

**The fix.** A refused server with no replica also exits if it has no map, which is the test by which it counts as unused when it starts.

**What it cost.** Nothing.

**The test.** `test_an_empty_server_that_has_no_map_yet_...` in `tests/cluster/test_lost_map.py`.
