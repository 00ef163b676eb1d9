# A used `prefetch` cannot be pickled

**Open. Found by** a model that tested `prefetch`.

**How it shows.** After one loop over the `prefetch` of a list or a plain loader, `torch.save` of an object that keeps it raises. In 0.3 it did not.

**Cause.** `_Loops._last` keeps a lambda or a weak reference.

**Tried.** Nothing. It came too late.

**Test.** `used_prefetch_cannot_be_pickled.py` in `tests/known_issues/cases`, expected to fail.
