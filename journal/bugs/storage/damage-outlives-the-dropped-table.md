# A dropped table's damage lost the shard at the next restart

**Found by** a model that tested the store.

**How it showed.** An only copy had an unreadable row. Its table was dropped and restored, as the runbook says. After a clean restart the shard was `lost`.

**The cause.** Only the scrub had a damaged extent written anew. Another table's rows kept it listed until then.

**The fix.** A table notes the extents in which a fetch or a walk failed, and they are compacted when it goes. Any sooner, the compaction would wait for the row and hold up every flush.

**What it cost.** One compaction. A restart before that has ended still finds the damage.

**The test.** `test_an_extent_is_written_anew_...` in `tests/cluster/test_rows_on_disk.py`.
