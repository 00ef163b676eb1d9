# The way back from old disks gave up a sound shard that was being moved

Found by an independent tester of those steps.

**How it showed.** A drain was under way when the coordinator went down. Two shards that no warning named were on the operator's list, and lost what they had been trained since. The disks that were taken out still had those rows.

**The cause.** The list is of shards with a folder on two of the right disks, and a copy that is being made has one too.

**The fix.** The runbook says that such a shard can be left out, and that its last step then brings it back. Only the operator can choose, since a shard that no warning names may have lost updates that no witness saw.

**The test.** None plays a move in flight: the tester followed the new advice twice, with every row right. `tests/cluster/test_old_disks_way_back.py` covers the last step.
