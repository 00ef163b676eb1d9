# An export to TorchRec lacked the rows' optimizer state under a wrapped optimizer

## How it showed

A model that tested TorchRec found it. With `CombinedOptimizer([WarmupOptimizer(fused), dense])`, `dcp.save` inside `rows.exporting()` succeeded without the moved tables' sums.

## The cause

`exporting` added entries to the fused optimizer's `state`. A wrapper had copied that dictionary when it was made.

## The fix

Every wrapper keeps `params`. `KeyedOptimizer.state_dict` and `load_state_dict` are wrapped, and find the tables by their stand-ins there.

A lasting entry in `state` would need no wrapping. But TorchRec refuses a state dict with another number of entries, so checkpoints of 0.3 would not have loaded.

## What it cost

Nothing.

## The test

`check_export` in `tests/pytorch/with_torchrec/test_wrapped_optimizers.py`.
