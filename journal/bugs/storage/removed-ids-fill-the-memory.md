# An eviction left a server with rows on disk full

**Found by** a model that tested the store.

**How it showed.** A `max_rows` removed 38% of a full server's rows, and it soon refused writes again.

**The cause.** A table remembers as many removed ids as it has rows, for deltas. Each took the 8 bytes that its cold row had given back. The index keeps its room for the table's next rows.

**The fix.** A replica with cold rows forgets the oldest of those ids once its least need is within an eighth of its share.

**What it cost.** On such a server a cursor expires sooner, so a checkpoint or version may be whole where it was a delta. The index still does not shrink.

**The test.** `test_removed_ids_do_not_fill_...` in `tests/cluster/test_rows_on_disk.py`.
