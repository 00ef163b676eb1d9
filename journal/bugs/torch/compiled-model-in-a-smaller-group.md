# A compiled model under a smaller group averaged its rows over all ranks

**How it showed.** Found by an independent tester of the PyTorch layer. With two ranks in groups of one, the rows moved half as far as in PyTorch, with no error.

**The cause.** [The check](ddps-smaller-group-is-ignored.md) ran only for a lookup with a graph, and the compiled operator has none of its own.

**The fix.** It runs for any lookup with gradients on, in a table that is not frozen. Compiled lookups now pay for it as eager ones do.
A first fix went by training mode, and missed a model that trains in eval mode. So the operator is now told whether gradients are on.

**The tests.** The last two in `tests/pytorch/test_smaller_groups.py`.
