# Clipping missed the dense weights that FSDP2 had left gathered

## How it showed

An independent tester clipped with `embank.torch.clip_grad_norm_` after a pass with `set_reshard_after_backward(False)`. The dense gradients were neither counted nor clipped, and nothing raised.

## The cause

`model.parameters()` then gives the gathered parameters. FSDP has moved their gradients to the sharded ones, which the optimizer holds.

## The fix

For a parameter with no gradient, clipping asks FSDP for the sharded one.

## The cost

One more walk over the model's modules for each clipping. It was not measured.

## The test

`test_clipping_reaches_dense_weights_that_are_gathered` in `tests/pytorch/test_fsdp_loops.py`.
