# The rows ignored another divisor of the gradients

## How it showed

Under FSDP2's `set_gradient_divide_factor`, or `Join(divide_by_initial_world_size=False)`, the rows took steps of another size
than the dense weights.

## The cause

The divisor was always the number of ranks.

## The fix

The rows follow FSDP2's factor, which is read in each step. That option of `Join` raises.

## The test

The two `divide_by_` scripts in `tests/pytorch/test_under_ddp.py`.
