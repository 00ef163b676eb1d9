# After one error of the loader, `prefetch` ended the epoch

**How it showed.** Found by a model that tested the PyTorch layer. A loop that skips bad records trained on 5 of 19 batches, in silence.

**The cause.** The wrapper was a generator, which any exception ends, with the batches that it had taken.

**The fix.** It is an iterator object. It reads no further after a loader's exception, and raises that in its place. Any other exception leaves its queue whole. A second loop over a generator goes on with that queue, where it used to lose two batches.

**What it cost.** None.

**The test.** The first two of `tests/pytorch/test_prefetch_as_the_loader.py`.
