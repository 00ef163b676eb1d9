# With a bad page in each copy, one holder gave up the other's only sound rows

**Found by** a model that tested the store, by reading. A model that fixed the cluster reproduced it.

**How it showed.** Four bytes were overwritten in one cold row of each holder. Reads of the table then timed out after 120 s, though each row was sound somewhere.

**The cause.** The first holder to notice discarded its rows, since its partner had not yet met its own bad page.

**The fix.** The partner first reads all of its rows. If it cannot, both keep theirs and [mend each other](../../design/two-damaged-copies.md).

**What it cost.** One more read of the shard before a new copy, and two more messages between replicas.

**The test.** `test_two_copies_with_different_bad_pages_mend_each_other` in `tests/cluster/test_rows_on_disk.py`, seen failing without the fix.
