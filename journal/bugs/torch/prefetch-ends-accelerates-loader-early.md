# `prefetch` made Accelerate cut the wrong batch

**How it showed.** Found by a model that tested the PyTorch layer. `gather_for_metrics` gave 98 of 101 samples.

**The cause.** Accelerate's loader sets `end_of_dataloader` when its last batch is taken, which was two steps early.

**The fix.** The flag is held back until that batch is used, and the loader is not ended before. Counting batches by `len` would fail for streams and skipped batches. The refusal of such loaders under accumulation is gone.

**What it cost.** None.

**The test.** The third of `tests/pytorch/test_prefetch_as_the_loader.py`.
