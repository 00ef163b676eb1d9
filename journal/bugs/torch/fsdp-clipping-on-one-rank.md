# PyTorch's clipping raised under FSDP2 on one rank

## How it showed

An independent tester called `nn.utils.clip_grad_norm_` on a sharded model of one rank. It raised "got mixed torch.Tensor and DTensor".

## The cause

PyTorch scales by a `DTensor` there, and that was passed on to the rows' gradient, which is a plain tensor.

## The fix

On a mesh of one rank the factor's local tensor is used. With `set_gradient_divide_factor` the norm would be wrong, since the rows' gradient is divided only at the step.
So that still raises, and now names `embank.torch.clip_grad_norm_`, which knows the factor.

## The cost

One type check for each scaling of a table's gradient.

## The test

`test_pytorchs_clipping_works_on_one_rank` and `test_pytorchs_clipping_is_refused_with_a_divide_factor` in `tests/pytorch/test_fsdp_loops.py`.
