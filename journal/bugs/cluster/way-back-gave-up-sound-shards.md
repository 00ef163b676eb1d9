# The way back from old disks gave up sound shards

Found by an independent tester of [the runbook's new steps](way-back-from-old-disks-left-shards-behind.md).

**How it showed.** Sound shards had moved to the two servers before their right disks were put back. The operator followed the runbook and accepted the loss of those too. Some rolled back, others started empty, and the cluster ended healthy.

**The cause.** The runbook listed the folders after the servers had started, and a server makes an empty folder for each shard that the map gives it.

**The fix.** The list is made in step 1, and kept for a second attempt. A new last step brings back a sound shard that is left `lost`, by copying its folders from the disks that were taken out.

**What it cost.** Nothing. Only the runbook changed, and `accept-loss` still gives up any lost shard that it is asked to.

**The test.** `test_the_way_back_gives_up_no_sound_shard_that_has_moved_to_those_servers` in `tests/cluster/test_old_disks_way_back.py` takes the order of the steps from the runbook.
# With three holders, the way back to the right disks gave up sound shards

**Found by** a review of 0.5.

**How it showed.** The salvage page had the operator list the shards that are on two of the right disks. With three holders those were all shards, so sound ones lost their later updates.

**Cause.** The page predates the third holder.

**Fix.** It lists the shards that a warning names, and those that are on as many of the right disks as a shard has holders.

**Test.** `tests/operations/test_repairs_with_three_holders.py` follows this and the runbook's other repairs on three holders.
