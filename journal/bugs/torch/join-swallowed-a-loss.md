# `Join` swallowed the report of lost updates

**Found by** a model that tested 0.5.

**How it showed.** A rank was one batch short, and its last update was lost with a dropped table. `Join`, `drain()` and `close()` all returned.

**Cause.** A loss is told once. The thread of empty steps heard it, and only a later batch of the other ranks would have raised it.

**Fix.** The end of the block raises it too, after the ranks have evened out their steps.

**Test.** `tests/pytorch/test_losses_under_join.py`.
