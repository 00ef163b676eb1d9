# After a feature was retired, `resume` gave the next ones their neighbours' rows

**Found by** a review of 0.5.

**How it showed.** With `strict=False`, the second module of an `nn.ModuleList` took the first one's name, and its rows.

**Cause.** `resume` compared only the tables' names.

**Fix.** It compares [one description of a table's use](../../design/uses-of-a-table.md). An older save has the weights' shapes, which serve too.

**Cost.** A vocabulary that grows must be named in `resized`. Neighbours of one size and use cannot be told apart, as in PyTorch.

**Test.** `test_a_retired_feature_leaves_its_rows_to_no_neighbour` in `tests/pytorch/test_uses.py`.
