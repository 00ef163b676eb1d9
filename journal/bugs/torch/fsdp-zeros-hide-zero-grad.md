# FSDP2's zeros for an unused table hid a `zero_grad()`

## How it showed

An independent tester compared random loops with plain PyTorch's. With `set_reduce_scatter_unused_params(True)`, rows trained on a gradient that `zero_grad()`
had dropped, if the next pass skipped the table. Nothing raised. For a gathered gradient that came with [an earlier fix](fsdp-reduces-in-another-pass.md).
For a reduced one it was older, and is what three loops that the tester could not explain had in common.

## The cause

`zero_grad()` is noticed by the `None` that it leaves on the stand-in, at the table's next backward pass or at the step. FSDP filled that with zeros before either.

## The fix

With that setting on, a lookup wraps `post_backward` of the table's parameter group in FSDP, so that the stand-ins are looked at just before it reduces.
A forward hook would miss a `zero_grad()` between the forward and the backward pass. The setting must be on at some lookup of the table, as it is when set before training.

## The cost

Reliance on one more private method of FSDP, only with that setting, and a few attribute reads for each lookup. They were not measured.

## The test

`test_zeros_for_an_unused_table_do_not_hide_zero_grad` in `tests/pytorch/test_fsdp_loops.py`.
