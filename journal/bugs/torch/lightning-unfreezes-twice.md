# Lightning's unfreezing stepped dense weights twice

**How it showed.** Found by an independent tester of the PyTorch layer. The weights of a module's children were in the new group twice if it also had its own, as in attention. A `ParameterList` raised `TypeError`.

**The cause.** The wrapper of [an earlier fix](lightning-unfreezes-at-the-old-rate.md) passed on flattened modules, and Lightning flattened them again.

**The fix.** It passes on what it was given, with lists for iterators. That costs nothing.

**The test.** `test_lightning_unfreezes_each_dense_weight_once` in `tests/pytorch/test_frameworks.py`.
