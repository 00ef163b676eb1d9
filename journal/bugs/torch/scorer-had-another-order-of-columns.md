# A scorer of a TorchRec model got its columns in another order

**Found by** a review of 0.5.

**How it showed.** A collection that had stayed in TorchRec gave b, d, c under its plan, and b, c, d in the scorer.

**Cause.** The version did not record the order.

**Fix.** It is part of [one description of a table's use](../../design/uses-of-a-table.md), and the scorer applies it.

**Cost.** One more `cat` where the orders differ.

**Test.** `test_a_scorer_pools_as_the_sharded_collections_did` in `tests/pytorch/with_torchrec/test_uses_of_moved_tables.py`.
