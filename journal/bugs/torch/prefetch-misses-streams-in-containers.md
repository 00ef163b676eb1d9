# `prefetch` misses streams in containers

**Found by** a model that tested [an earlier fix](prefetch-lost-batches-of-a-hidden-stream.md).

**How it showed.** A loop over a `ChainDataset` of open files stopped early, and lost two batches with no warning. So did one whose loader had its stream in a dictionary.

**Cause.** `hides_stream` follows only attributes that the code names. It sees no container's items, local alias, `__getattr__` proxy or map-style dataset.

**Not fixed.** No fix was tried. Each further form is another guess, and none finds [every position](../../design/prefetch-after-an-early-stop.md). The guide says what is not seen.

**Test.** `tests/known_issues/cases/torch/prefetch_misses_streams_in_containers.py`, which is expected to fail.
