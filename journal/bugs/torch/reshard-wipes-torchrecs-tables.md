# `DistributedModelParallel.reshard` raises halfway, and the tables that TorchRec kept lose their weights

## Who found it

A model that tested TorchRec.

## How it showed

Two ranks swap two small tables of a collection whose large ones are on the cluster. Under plain TorchRec the weights stay as they are. With `Rows` the call raises a `WeightError` about `init_fn`, after the new kernels have replaced the old and before the weights were sent over. All of the collection's tables that are not on the cluster then hold fresh random values.

## The cause

`update_shards` calls `reset_parameters()` on the new kernels, and `_WithRemote.reset_parameters` (python/embank/torchrec/_sharded.py) raises once training has begun. Behind that, `update_shards` takes the moved tables' entries for shards, and `Remote.merge` keeps `_layout` from the first batch, though a new plan may change the order of TorchRec's outputs.

## The fix

A collection with moved tables refuses `update_shards` before any change.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_stand_ins.py`.
