# A trial never ended, and shards never healed

**Found by** a model that tested the cluster.

**How it showed.** After a few seconds of a slow disk, shards stayed `rebuilding` and the mended server stayed on trial, though it had caught up as a learner.

**The cause.** A learner on trial was never switched in. Its trial counted only periods without a copy, and a backup that lacked room counted as a copy for ever.

**The fix.** No trial holds back a shard of which a holder has no rows, and a backup that lacks room is no copy under way.

**What it cost.** Such a shard may wait for a server that is still slow.

**The test.** `a_trial_does_not_hold_back_a_shard_that_has_one_copy` in `crates/placement/tests/decisions.rs`.
