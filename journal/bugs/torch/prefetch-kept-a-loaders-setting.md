# Setting an attribute of a loader that `prefetch` had wrapped did nothing

**Found by** a model that tested the PyTorch layer.

**How it showed.** After `loader = prefetch(MyLoader(), model)`, `loader.epoch = e` read back as set, but every epoch had the first one's batches. A `DataLoader` was not affected.

**Cause.** The wrapper passed reads of attributes on to the loader, but kept writes.

**Fix.** Writes and deletions go to the loader too, also for names with one leading underscore. A new attribute that the loader cannot take, as on a list, stays on the wrapper as before.

**Cost.** None.

**Test.** `test_a_setting_reaches_the_loader` in `tests/pytorch/test_prefetch_as_the_loader.py`, seen failing without the fix.
