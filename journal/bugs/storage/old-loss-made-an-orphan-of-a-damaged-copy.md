# An old loss made an orphan of a damaged copy, which kept the new one out

**Found by** a model that tested the latest fixes. It came with [the fix that keeps damaged copies](restart-wiped-a-log-damaged-copy.md).

**How it showed.** Long after an accepted loss, a server came back behind, with damaged extents. Its files became `orphan-0`, and on a disk with room for one copy the shard stayed degraded.

**The cause.** Damaged files are kept with no tip, so every loss that the map had ever noted passed for one that may have given them up.

**The fix.** If the shard has had a loss, the server reads what is left of their log, as a salvage does. A log that has reached the epoch which began after the last loss has nothing that was given up. The files say so themselves, so this holds across a restart.

**What it cost.** That log is read once more, at the start of the copy and at a restart during it.

**What is left.** A copy whose log or manifest is damaged is set aside by the replica as soon as it hears of any loss, as in 0.3. That rule is also what keeps both copies for a salvage, and was not touched this late. A copy from before the loss is set aside even if it ends before what was given up, since only its epoch is trusted. The first has been fixed [since](../../design/nothing-goes-before-its-replacement.md).

**The test.** `test_a_loss_from_before_a_damaged_copys_rows_makes_no_orphan_of_it` in `tests/cluster/test_damaged_copies.py`.
