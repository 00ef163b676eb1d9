# A copy of a `prefetch` changed or closed the original's loader, and `.loader` changed its meaning

**Found by** a model that tested the fix for [a loader's settings](prefetch-kept-a-loaders-setting.md), and one that tested the first attempt below.

**How it showed.** After `test = copy.copy(training)` and `test.split = "test"`, training got the test split. With a loader that wraps another as `self.loader`, `batches.loader.epoch = e` reached the outer one, where the tester meant the inner.

**Cause.** The copy shared the loader, or a `DataLoader`'s `__dict__`. The wrapper keeps its loader under the name `loader`.

**First attempt.** e46126c5 gave a copy a `copy.copy` of the loader, and let `.loader` be the loader's own attribute. A dropped copy's `__del__` then closed the original's file. A loader with a forwarding `__getattr__` could not be copied, and was shared in silence. And `batches.loader.epoch = e`, which is 0.3's way to reach the outer loader, reached the inner.

**Fix.** As in 0.3, a copy shares the loader, and `.loader` is what was wrapped. The inner one is `.loader.loader`. Setting or deleting an attribute on a copy raises, and says to wrap a second loader.

**Cost.** A copy takes no label either. The loader's methods, such as `set_epoch`, act on both, as in 0.3. So do settings on the original. The guide says so.

**Tests.** `test_a_copy_refuses_settings_that_would_change_the_original`, `test_a_dropped_copy_closes_nothing` and `test_loader_is_what_was_wrapped_even_if_that_has_a_loader` in `tests/pytorch/test_prefetch_as_the_loader.py`, seen failing without the fix.
