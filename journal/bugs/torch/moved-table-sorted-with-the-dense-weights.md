# A script that sorts its state dict by `ShardedTensor` could not load its checkpoints

## How it showed

Every save succeeded, and the first restart raised "Missing key in checkpoint state_dict".

## The cause

A moved table's entry is no `ShardedTensor`, so the script saved it with the dense weights, and then asked `torch.distributed.checkpoint` for it by name.

## The fix

The entry holds no rows, so the load leaves it out once `rows.restore` has brought them, and otherwise raises with that remedy. The wrapper of PyTorch's planning that old checkpoints need does this. The entry in the dense file still pairs the dense weights with their rows. Making the entry a `ShardedTensor` was not tried: it would promise shards that do not exist.

## The test

In `tests/pytorch/with_torchrec/test_readers_and_sorted_state.py`, `test_a_script_that_saves_only_sharded_tensors_with_dcp_loads_its_tables_by_name`.
