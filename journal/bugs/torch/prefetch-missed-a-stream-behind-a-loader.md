# `prefetch` lost batches of a stream behind a loader

**How it showed.** A lead of a model that tested the fixes. If `__iter__` was `return iter(self.stream)`, a loop after an early stop lacked the batches that had been read ahead.

**The cause.** Any `__iter__` that ran code was taken to begin a new pass.

**The fix.** Getting the same iterator again raises while its batches are held, unless that iterator's own `__iter__` runs code, or it is a `DataLoader`'s. Those, and a new iterator over an old stream, remain a stated limit: nothing shows where they read from.

**What it cost.** A loader that rewinds a file and returns the same reader now raises after an early stop.

**The test.** `test_a_loader_that_hands_out_one_stream_again_is_refused_too` in `tests/pytorch/test_prefetch_as_the_loader.py`.
