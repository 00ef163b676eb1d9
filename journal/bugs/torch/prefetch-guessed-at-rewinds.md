# `prefetch` missed a rewind past a header

**How it showed.** Found by a model that tested the fixes of `prefetch`. After `seek(0)` and `next()`, a loop got the last loop's batches, or none.

**The cause.** `prefetch` compared files' positions to learn whether the batches that it held still came next. A text file has no position after `next()`.

**The fix.** It no longer looks at files. A second loop over an iterator raises while batches of the first are held, and otherwise asks the iterator afresh. A loader whose `__iter__` runs code begins a new pass, as any iterable does. Reading no iterator ahead was rejected: generators are the commonest loaders.

**What it cost.** A program that leaves such a loop early must keep one `iter()` to go on, or call `prefetch` again after a rewind. In 0.3.0 the first lost batches and the second worked.

**The test.** `test_a_second_loop_is_refused_while_batches_are_held` and its neighbours in `tests/pytorch/test_prefetch_as_the_loader.py`.
