# A copy of a `prefetch` refuses its loader's own code

**Open. Found by** a model that tested `prefetch`.

**How it shows.** A `copy.copy` of a `DataLoader`'s `prefetch` raises if the loader's `__next__`, `__enter__` or `__call__` sets an attribute. In 0.3 it did not.

**Cause.** [A copy refuses settings](prefetch-shared-or-hid-its-loader.md), and passes only `__iter__` and `__len__` of the special methods on to the original.

**Tried.** Nothing. It came too late. Without the refusal, a copy's settings silently change the original's batches.

**Fixed in 0.5.** A copy wraps a copy of the loader, and refuses nothing: see [the design note](../../design/prefetch-is-told.md).

**Test.** `test_a_copy_runs_its_loaders_own_code` in `tests/pytorch/test_prefetch_as_the_loader.py`.
