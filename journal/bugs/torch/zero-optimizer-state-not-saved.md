# With `ZeroRedundancyOptimizer`, no optimizer state was saved

## How it showed

`Optimizer(dense=ZeroRedundancyOptimizer(...)).state_dict()` had no state, and loaded without a word.

## The cause

It packed `dense.state`, which ZeRO leaves empty, and never called `dense.state_dict()`.

## The fix

The state dict is now that of `dense`, with the tables' groups added, and both optimizers' hooks run. `save` has ZeRO consolidate first, so
that it cannot save an older consolidation, and asks only the first rank.

## The test

In `tests/pytorch/test_save.py`, `test_the_state_of_a_sharded_optimizer_is_saved_whole`.
