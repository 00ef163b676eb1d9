# A silent trainer lost acknowledged updates to a roll-back of memory, and was not told

**How it showed.** Both holders were resumed from a snapshot, with their clocks. A trainer had begun to write just after the snapshot, and then asked nothing until the shard had forgotten that entry's checksum.
It trained on without its updates. A developer found it by checking the proof for [what stayed open](../cluster/two-old-disks-fooled-a-running-trainer.md#what-stays-open).

**The cause.** That proof counts bits for each entry. But a trainer that writes needs only bits for its writer, and the shard keeps those, for the last 65,536 that were closed.
A writer from before the snapshot shows the loss by its count. One from after it was unknown, which passed for forgotten.

**The fix.** A shard notes up to which writer it has forgotten any (`crates/shard/src/writers.rs`). A later one that it does not know was never opened in its log, and is refused as gone back.

**What stays open.** A trainer that has only read since the snapshot. Also a writer that is 65,536 closed writers old, or whose very entry has opened another writer in the resumed log, with at least as many pushes.

**The cost.** A new field in a shard's header.

**The test.** `a_worker_whose_writer_was_opened_in_another_log_...` in `crates/cache/tests/cache/outages.rs`.
