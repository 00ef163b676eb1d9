# `model.apply(init_weights)` after sharding sets TorchRec's tables, and passes the moved ones by in silence

## Who found it

A model that tested TorchRec.

## How it showed

`DistributedModelParallel`'s docstring initialises a model by `apply`. Here the function fills each module's two-dimensional `weight`. Under plain TorchRec that reaches every table. With `Rows`, those on the cluster keep their configs' first values, and nothing raises.

## The cause

The parameter that raises is only in `_WithRemote.named_parameters` (python/embank/torchrec/_sharded.py). The collection's `embedding_bags` has no module for a moved table, so a loop over that misses it too.

## The fix

Each moved table has a module among the collection's, whose weight raises at a write.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_stand_ins.py`.
