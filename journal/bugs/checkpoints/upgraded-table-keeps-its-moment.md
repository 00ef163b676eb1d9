# An accepted loss left the moment of a table that 0.3 had loaded

**Found by** a model that tested upgrades.

**How it showed.** A table that 0.3 had imported lost a shard's rows after the upgrade, and its moment stayed the same.

**The cause.** That release gave the whole moment to shard 0. Every other shard's share was 0, like an empty shard's.

**The fix.** A shard that learns of a loss moves the moment of each table that it has never heard of.

**What it cost.** A table that had no rows on the lost shard gets another moment too. If 0.3 accepted a loss, and that entry is still in the log at the upgrade, the moment changes once more.

**The test.** `test_the_loss_of_any_shard_changes_the_moment_of_a_loaded_table` in `tests/checkpoints/test_moments.py` now has a table whose shares are 0.
