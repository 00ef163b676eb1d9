# A job that rolled back got other leases, and so other bits

**How it showed.** With every default and several shards, a job that rolled back to a save ended with other rows than the job that had saved and gone on.

**The cause.** A lease follows from the table's count of rounds, of which a checkpoint kept the highest. But a shard counted a step of a drain only if one of its rows was due.

**The fix.** A round counts only if it has a rate for the table, and every shard hears of those. A round says by which rules it is applied, so an older log is replayed to the same bits.

Shards can still differ after a free-running job, an accepted loss or an upgrade. So a manifest also has each shard's count and peak rate where they differ.
A restore to as many shards gives them back.

**The cost.** Training after a drain gives other bits than it did, since `rounds` is lower by up to 62 for each drain.

**The tests.** `tests/checkpoints/test_same_bits_restored.py`, and `a_drain_leaves_shards_the_same_count_...` in `crates/shard/tests/shard/rounds.rs`.
