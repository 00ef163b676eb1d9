# A version lacked the other ranks' dense weights

## Who found it

A model that tested serving.

## How it showed

In a model-parallel job, rank 1's table was served without its projection.

## The cause

Only rank 0's state dict was read.

## The fix

The ranks compare checksums, and send what rank 0 lacks. A parameter that differs under one name gets its rank as a prefix. Raising would have stopped jobs whose ranks drift apart on purpose.

## What it cost

Every rank copies and checksums its dense weights. A job whose ranks do not average them publishes each rank's.

## The test

`tests/pytorch/test_publish.py`, `test_a_version_has_every_ranks_dense_weights`.
