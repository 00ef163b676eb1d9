# With `ShardingEnv(output_dtensor=True)`, `embank.torch.save` confirms saves that `resume` cannot load

## Who found it

A model that tested TorchRec.

## How it showed

TorchRec keeps two tables, sharded by rows, under SGD. The save succeeds. Its resume raises `AttributeError: 'Tensor' object has no attribute 'local_shards'`. Under row-wise Adagrad the save itself raises `IndexError`, and with table-wise shards it raises `UnpicklingError` or hangs. `rows.save` with `dcp.save` works.

## The cause

`_shards_in` and `_shard_like` (python/embank/torch/ranks/_sharded.py) know TorchRec's `ShardedTensor` only. They take its `DTensor`, whose parts are in a `LocalShardsWrapper` with offsets of their own, for FSDP2's.

## The fix

TorchRec's `DTensor`s are gathered and cut by their own offsets, like its `ShardedTensor`s.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_plans.py`.
