# A compiled model under a smaller group averaged its rows over all ranks

**How it showed.** Found by an independent tester of the PyTorch layer. With two ranks in groups of one, the rows moved half as far as in PyTorch, with no error.

**The cause.** [The check](bug-ddps-smaller-group-is-ignored.md) ran only for a lookup with a graph, and the compiled operator has none of its own.

**The fix.** It also runs for any training lookup of a table that is not frozen. Compiled lookups now pay for it as eager ones do.

**Still open.** Gradients in eval mode, since the operator is not told whether they are on. No fix was tried, for lack of time.

**The tests.** The last two in `tests/pytorch/test_smaller_groups.py`. The one of eval mode is expected to fail.
