# With variable batches, `gradient_clipping` lets a row move several times as far as under TorchRec

## Who found it

A model that tested TorchRec.

## How it showed

A variable batch has each distinct bag once. FBGEMM adds up the gradients of the samples that share a bag, and clips the sum. The tables on the cluster clip each sample's, and add afterwards.

## The cause

`_with_all_samples` (python/embank/torchrec/_inputs.py) repeats the bags before the lookup, and `Remote._on_gradient` (_sharded.py) clamps that output's gradient.

## The fix

The gradients of samples that share a bag are summed, clipped and shared out again. Clipped sequences in a variable batch are refused.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_stand_ins.py`.
