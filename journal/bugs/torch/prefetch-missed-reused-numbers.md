# `prefetch` missed a reused batch of plain numbers or bytes

**Found by** a model that tested the PyTorch layer.

**How it showed.** A loader yielded one dictionary with new numbers, or one `bytearray`. The loop saw 2, 3, 4, 5, 5, 5 for 0 to 5. A reused tensor raises.

**Cause.** Only tensors, NumPy's arrays, lists and the entries that hold them are watched.

**Open.** Two fixes were tried and [undone](prefetch-refused-a-loaders-bookkeeping.md), since each refused programs that 0.3 ran rightly. A number that the loader refills looks just like one that it notes in a batch for its own use.

**Test.** `tests/known_issues/cases/torch/prefetch_misses_reused_numbers_inside_a_batch.py`, which is expected to fail.
