# The simulator's checker did not allow for the loss of a shard's only whole copy

**Found by** a run of new seeds.

**How it showed.** At `a577d328`, `compact` seed 1950000351 failed with "forked: entry 2 committed in epochs 1 and 8".

**Cause,** from its trace. After several restarts no backup was whole, and the primary's disk was full, so it gave up the log that an absent server needed. That server came back and dropped its old rows for a new copy. Then the primary's disk was corrupted. The simulator accepted the loss, and the shard began empty.
[The guarantees](../../../docs/reference/guarantees.md#what-is-not-promised) do not cover a second loss before a rebuild ends, but the checker insisted on every update after one harmed disk. This mode also drops the former copy that a real server would keep.

**Fix.** The checker expects a loss only if the cluster has no third holders, a server dropped a whole copy of that shard before the disk was harmed, and no server has any rows of it.

**Test.** The seed now draws another run, so `the_checker_allows_for_the_loss_of_the_only_whole_copy_that_crashes_and_a_full_disk_have_left` stages this one.

**Since undone.** The fault was [the product's](../storage/full-disk-gave-up-the-second-copy.md), and the checker again insists on every update.
