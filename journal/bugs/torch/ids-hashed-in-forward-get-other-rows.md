# Under `TrainPipelineSparseDist`, a model that hashes its ids in `forward` looks up and trains the unhashed ids

## Who found it

A model that tested TorchRec.

## How it showed

The model assigns `features._values` twice, as in "multiply, then take the remainder". TorchRec's own tables get the new ids. Those on the cluster get the ids as they were one step earlier, with no error. A change through `values().data` or `values().numpy()` does the same.

## The cause

`Remote.look_up` (python/embank/torchrec/_sharded.py) parses the next batch early, and `receive` uses that if `versions_of` (_inputs.py) is unchanged. It compares `id()` and `_version`, but keeps no reference, so the second new tensor gets the freed one's address, and version 0. Other writes raise no version at all.

## The fix

An early reading is used only if the features have the same tensors, with the same values in host memory. On a GPU the version counter decides, and inference tensors, which have none, are read again.

## What it cost

Two hashes of each batch's ids on the host.

## The test

`tests/pytorch/with_torchrec/test_stand_ins.py`.
