# A proofreading missed damage under rows that were in memory

**Found by** a model that checked a cluster's record under disk faults.

**How it showed.** Both holders had flipped bits, in different rows. The backup gave up its rows, and the new copy stayed at 99% for good.

**The cause.** The primary called itself whole, having taken some rows from memory. They then left memory before the copy reached them, and could not be read back.

**The fix.** A proofreading also reads the copy on disk of each row that could leave memory unwritten. If that fails, the row counts as unsaved, or as unreadable if it has left meanwhile.

**What it cost.** A proofreading reads all saved rows from the disk, not only the cold ones. The damaged extent stayed until a compaction or the scrub replaced it, which was [a bug of its own](proofreading-left-the-damage.md).

**The test.** `rows_that_a_proofreading_finds_whole_can_be_copied_after_they_have_left_memory` in `crates/shard/tests/shard/tier.rs`, seen failing without the fix.
