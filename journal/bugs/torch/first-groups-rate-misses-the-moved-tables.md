# `model.fused_optimizer.param_groups[0]["lr"] = rate` no longer reaches the tables that have moved

## Who found it

A model that tested TorchRec.

## How it showed

Under TorchRec a collection's tables of one rule and one kind of sharding are one parameter group. `Rows` adds another after it, so the moved tables train on at the old rate, in silence. All later groups shift too: in a `CombinedOptimizer`, the dense optimizer's place now belongs to the rows. And a scheduler's state from the original script's checkpoint raises "zip() argument 2 is shorter" at its first step.

## The cause

`_WithRemote.fused_optimizer` (python/embank/torchrec/_sharded.py) appends the groups of `Rates`.

## The fix

A moved group whose rate parts from that of TorchRec's group with the same settings raises before the next step. Sharing TorchRec's group would have changed the number of groups, so that schedulers saved under 0.3 would not load.

## What it cost

Tables with equal settings in one collection cannot be given different rates through the groups.

## The test

`tests/pytorch/with_torchrec/test_stand_ins.py`.
