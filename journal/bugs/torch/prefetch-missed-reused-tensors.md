# `prefetch` missed reused tensors in a deque or an inherited slot, and a few changes to a large one

**Found by** a model that tested the fix for [reused numbers](prefetch-missed-reused-numbers.md).

**How it showed.** The loop got later batches with no error: a sliding `deque` of tensors, a subclass of a `slots=True` dataclass, a reused dictionary that gained keys or held dates, a reused `UserDict`, and one-hot labels in a reused 64 x 100,000 tensor.

**Cause.** The check does not enter these, and reads only a sample of a large tensor.

**Tried.** e46126c5 compared them if they came again in a later batch, and read a large tensor whole once its `_version` had changed. That was [undone](prefetch-refused-a-loaders-bookkeeping.md). Raising on `_version` alone was ruled out: views share it, a write may change no value, and NumPy counts no writes. No fix was tried for proxies and arrays of objects, nor one for deques and inherited slots alone.

**Fixed in 0.5.** Each batch is copied when it is read ahead: see [the design note](../../design/prefetch-is-told.md).

**Test.** `test_a_loader_may_refill_anything` in `tests/pytorch/test_prefetch.py`.
