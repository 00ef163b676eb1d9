# `clip_grad_norm_` raised inside a compiled function

## How it showed

An independent tester called `embank.torch.clip_grad_norm_` in a function compiled with the `eager` backend, or with `aot_eager` under DDP. On PyTorch 2.16 it raised
"`_tensor_version.default` cannot reach the gradient". No harm was done. The default backend was right, and so was 2.6.

## The cause

Dynamo traced the check for `zero_grad()`, and its graph read the stand-in's gradient without turning off the class that watches it.

## The fix

The function is not traced.

## The cost

A compiled step clips without compiled kernels. That was not measured.

## The test

`tests/pytorch/test_compiled_clipping.py`.
