# `prefetch` missed a reused batch of plain numbers or bytes

**Found by** a model that tested the PyTorch layer.

**How it showed.** A loader yielded one dictionary with new numbers, or one `bytearray`. The loop saw 2, 3, 4, 5, 5, 5 for 0 to 5. A reused tensor raises.

**Cause.** Only tensors, NumPy's arrays, lists and the entries that hold them are watched.

**Tried.** Two fixes were tried and [undone](prefetch-refused-a-loaders-bookkeeping.md), since each refused programs that 0.3 ran rightly. A number that the loader refills looks just like one that it notes in a batch for its own use.

**Fixed in 0.5.** Each batch is copied when it is read ahead: see [the design note](../../design/prefetch-is-told.md).

**Test.** `test_a_loader_may_refill_anything` in `tests/pytorch/test_prefetch.py`.
