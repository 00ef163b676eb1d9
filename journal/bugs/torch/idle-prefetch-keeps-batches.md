# An unfinished `prefetch` kept every batch of another loop

**How it showed.** Found by a model that tested the PyTorch layer. Under Lightning, with a prefetched validation loader, the job ran out of files at step 960.

**The cause.** The watch that learns where a batch keeps its ids went on recording until the next batch was asked for.

**The fix.** A watch records for 16 optimizer steps at most. Ending it at the first would stop it learning loops that step several optimizers on a batch.

**What it cost.** None.

**The test.** The fourth of `tests/pytorch/test_prefetch_as_the_loader.py`.
