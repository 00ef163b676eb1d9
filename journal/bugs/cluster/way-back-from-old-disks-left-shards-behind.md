# The way back from old disks left shards behind, and cleared their warnings

Found by an independent tester of [the late report of old disks](late-word-of-old-disks-was-ignored.md), which brought both the runbook's step and the warning.

**How it showed.** Four shards had gone on from old disks, and the cluster had then given the returning witness copies of two. The operator put the right disks back, started all nodes and accepted the loss of each shard that was `lost`,
as the runbook said. Two shards had the right rows, two still lacked the acknowledged updates, and the status had no warning.

**The cause.** A copy on a third server is of a later epoch than the right disks, so its shard went on from it and was never `lost`. And a warning was shown only in the history in which it was found, which any accepted loss ends.

**The fix.** The runbook keeps the other servers stopped until the losses are accepted, and says which shards to accept. A history that begins with a loss takes over the known late losses, but for that of the shard which was accepted.
So a shard that the old steps leave behind stays named. A restore still clears all warnings.

The tester proposed to drain the other servers first. That also moves their sound shards onto the disks that are about to be taken out, so it was not taken.

**What it cost.** The other servers' shards are down for these steps. No format changed.

**The test.** `tests/cluster/test_old_disks_way_back.py` follows the runbook with six shards, of which some have left one of their servers and the rest both.
