# A NaN raised on one rank only, and ruined the others

## How it showed

The other ranks pushed their rows, and stepped their dense weights on the NaN that DDP gave them.

## The cause

`step()` looked only at its own rank's rows, though the stand-ins' gradients bring every rank the news.

## The fix

It raises if a stand-in's gradient is NaN. Under FSDP2 only two ranks have that gradient, so one number is reduced whenever FSDP
has reduced it. Under `in_backward` the dense gradients tell, but the other ranks' rows have taken their step by then. A
collective in `step()` itself would hang where a rank leaves a step out, which now raises and names it.

## What it cost

One small all-reduce for each backward pass under FSDP2, and a sum over the dense gradients under `in_backward` on several ranks.

## The test

The three `skip_a_` scripts in `tests/pytorch/test_under_ddp.py`.

## A finite gradient that a table refuses

One above 1e12 was still refused only by its own rank, and the ranks' dense weights parted for good. Now the last column of the
stand-in's gradient carries the rows' largest value, times 2^-60, and is scaled whenever their gradient is. DDP or FSDP2 averages
it, so all ranks hold the same bound and refuse alike, without a collective. The bound adds up a step's backward passes and a
collection's tables, and the limit is 0.9e12, so a gradient a little below 1e12 may be refused too. It costs a few small kernels
on a GPU. The tests are `skip_a_gradient_that_is_too_large_for_a_table` and `bring_a_large_gradient_down`.

## A NaN in the rows alone, under `in_backward`

DDP leaves those stand-ins out, so the other ranks learnt nothing and stepped their dense weights, which then differed from
this rank's. Now a rank that refuses steps its dense weights too, once, if their gradients are finite. The test is
`keep_the_dense_weights_alike_if_only_one_ranks_rows_have_a_nan`.

## What is still open

Under `in_backward` the other ranks have pushed their own, finite gradients before any can know. A vote before the push would
deadlock with DDP if one rank's pass uses no table: that rank votes only after its all-reduce, for which it needs the ranks
that wait for its vote. `tests/known_issues/test_pytorch.py` shows it.
