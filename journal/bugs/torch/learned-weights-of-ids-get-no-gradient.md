# Weights of ids that the model learns get no gradient once the table moves, with no error

## Who found it

A model that tested TorchRec.

## How it showed

The model computes a weight for each id and gives it to a weighted `EmbeddingBagCollection`. FBGEMM returns those weights' gradient, and sharded TorchRec trains them on one rank, as the unsharded collection does. With `Rows` they stay at their first values. (On several ranks TorchRec's all-to-all drops that gradient too.)

## The cause

`_copy` (python/embank/torchrec/_inputs.py) detaches the weights, although `EmbeddingBagCollection._pool_with_trained_weights` (python/embank/torch/modules/_collection.py) could train them.

## The fix

On one rank, where TorchRec would train them, the lookup refuses such weights.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_stand_ins.py`.
