# A save removed the rows of another folder's save

**Found by** a model that tested saves.

**How it showed.** `save("best", tables_url=last.tables_url)` lost its rows at the next save to `last`.

**Cause.** A save removed every checkpoint under `tables/` that its folder's manifests did not name.

**Fix.** A file `save-N.rows-ID` records each checkpoint that a save makes, and only those are removed.

**Cost.** One empty file for each save. A kill just before it is written leaves a checkpoint for `prune_checkpoints`.

**Test.** `test_a_prune_leaves_the_checkpoints_that_others_keep_among_its_own`, in `tests/pytorch/test_whose_saves.py`.
