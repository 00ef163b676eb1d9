# A scorer of a TorchRec model dropped the weights of ids

**Found by** a review of 0.5.

**How it showed.** The trained model's squared error was 0.013, and the scorer's 2.4.

**Cause.** A sharded collection applies an input's weights whatever `is_weighted` says, and a plain one does not.

**Fix.** That is part of [one description of a table's use](../../design/uses-of-a-table.md), and the scorer applies it.

**Cost.** Weights for a table that takes a mean raise in the scorer, since FBGEMM has no one answer for them.

**Test.** `test_a_scorer_pools_as_the_sharded_collections_did` in `tests/pytorch/with_torchrec/test_uses_of_moved_tables.py`.
