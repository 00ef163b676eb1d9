# An `init_fn` that zeroes a table and then calls `trunc_normal_` on all but its padding row gives only zeros

## Who found it

A model that tested TorchRec.

## How it showed

PyTorch's `trunc_normal_` and `orthogonal_` return at once for a tensor on the `meta` device. The trace sees only the fill before them, and takes it for the whole function. Nothing warns, at any size.

## The cause

`traced_init` (python/embank/torch/modules/_first_values.py) trusts what the function does to a `meta` tensor.

## The fix

The traced tensor does not admit to being on the `meta` device, so such functions go on to operations that end the trace. `convert` shares the fix.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_first_rows.py`.
