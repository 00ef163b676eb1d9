# `prefetch` misses streams in containers

**Found by** a model that tested [an earlier fix](prefetch-lost-batches-of-a-hidden-stream.md).

**How it showed.** A loop over a `ChainDataset` of open files stopped early, and lost two batches with no warning. So did one whose loader had its stream in a dictionary.

**Cause.** `hides_stream` follows only attributes that the code names. It sees no container's items, local alias, `__getattr__` proxy or map-style dataset.

**At first.** No fix was tried. Each further form is another guess, and none finds [every position](../../design/prefetch-after-an-early-stop.md). The guide says what is not seen.

**Fixed in 0.5.** Nothing looks for streams now. The caller passes `after_stop`, or the second loop raises: see [the design note](../../design/prefetch-is-told.md).

**Test.** `test_a_stream_that_is_told_to_continue_loses_nothing` in `tests/pytorch/test_prefetch_as_the_loader.py`.
