# A used `prefetch` cannot be pickled

**Open. Found by** a model that tested `prefetch`.

**How it shows.** After one loop over the `prefetch` of a list or a plain loader, `torch.save` of an object that keeps it raises. In 0.3 it did not.

**Cause.** `_Loops._last` keeps a lambda or a weak reference.

**Tried.** Nothing. It came too late.

**Fixed in 0.5.** A pickle holds only the loader and the settings: see [the design note](../../design/prefetch-is-told.md).

**Test.** `test_a_model_that_keeps_its_used_batches_can_be_pickled` in `tests/pytorch/test_prefetch_as_the_loader.py`.
