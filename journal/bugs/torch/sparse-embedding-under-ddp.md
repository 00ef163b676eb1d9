# A converted `nn.Embedding(sparse=True)` could not train under DDP

## How it showed

The first backward pass raised "Expected variable to have sparse gradient".

## The cause

DDP reads the module's `sparse`, and so expected a sparse gradient for the stand-in.

## The fix

A converted module's `sparse` reads false. `revert` brings its own value back.

## The test

`sparse_gradients` in `tests/pytorch/test_under_ddp.py`.
