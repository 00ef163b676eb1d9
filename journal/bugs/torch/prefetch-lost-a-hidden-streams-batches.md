# `prefetch` lost batches of a stream behind a generator

**Found by** a model that tested the fixes of `prefetch`.

**How it showed.** A loop stopped after batches 0 to 2, and the next began with batch 5. The loader's `__iter__` was a generator over one open stream.

**Cause.** Any `__iter__` that runs code was taken to start again, so the read-ahead was dropped. So was any iterator of a `DataLoader`, as if it had persistent workers.

**Fix.** The read-ahead is dropped only if the loader has a length, has worker processes, or gives its first batch again. Otherwise the second loop raises before its first batch, and says what to do. [The design](../../design/prefetch-after-an-early-stop.md) shows why it cannot simply go on. A `DataLoader`'s iterator is asked whether it was reset.

**Cost.** A shuffled loader without a length or workers needs a new `prefetch` after a loop that stopped early. One batch of each such pass is hashed.

**Tests.** The last four of `tests/pytorch/test_prefetch_as_the_loader.py`.
