# `prefetch` lost batches of a kept iterator of a `DataLoader`

**Found by** a model that tested the PyTorch layer.

**How it showed.** A loader handed out one iterator of a `DataLoader` for every loop. After a loop had stopped early, the next began two batches late.

**Cause.** Any iterator of a `DataLoader` was taken to start again, as that of persistent workers does.

**Fix.** It is asked whether it was reset. If not, the second loop raises, as for any stream. A stream behind a generator [stays open](../../design/prefetch-after-an-early-stop.md).

**Test.** `test_a_kept_iterator_of_a_data_loader_is_a_stream` in `tests/pytorch/test_prefetch_as_the_loader.py`.
