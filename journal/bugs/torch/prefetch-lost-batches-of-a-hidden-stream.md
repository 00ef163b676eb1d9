# `prefetch` lost batches of a stream behind a generator

**Found by** a model that tested `prefetch`.

**How it showed.** A loader's `__iter__` was `yield from self.stream`. Each loop that stopped early skipped two batches.

**Cause.** Each loop got a new iterator, so its read-ahead was dropped as that of a finished pass.

**Fix.** `prefetch` does not read ahead in a loader whose `__iter__` names an open file, an iterator or a queue (`torch/_streams.py`). [The design note](../../design/prefetch-after-an-early-stop.md) has the reasons.

**Cost.** Such a loader's steps wait for their rows, even if it rewinds its stream or is never left early. A warning says that `prefetch(iter(loader))` reads ahead.

**Limit.** A position that is kept in any other way is not seen, and that case stays open.

**Fixed in 0.5.** The caller passes `after_stop`, or the second loop raises: see [the design note](../../design/prefetch-is-told.md).

**Test.** `test_a_stream_that_is_told_to_continue_loses_nothing` in `tests/pytorch/test_prefetch_as_the_loader.py`.
