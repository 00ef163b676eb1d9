# A proofreading left the damage that it had found under rows in memory

**Found by** a model that read the code.

**How it showed.** In a unit test only. The copy called itself whole, so its partner would give up its own rows. Its damaged extent stayed listed, and a restart would have failed on it.

**The cause.** The rows were marked as unsaved, but nothing condemned their extent.

**The fix.** A proofreading that ends whole has those extents replaced. One that does not leaves them, since their compaction could wait for an unreadable row and hold up every flush.

**What it cost.** One compaction of each such extent, while the partner takes its new copy.

**The test.** `rows_that_a_proofreading_finds_whole_can_be_copied_after_they_have_left_memory` in `crates/shard/tests/shard/tier.rs`, seen failing without the fix.
