# A NaN raised on one rank only, and ruined the others

## How it showed

The other ranks pushed their rows, and stepped their dense weights on the NaN that DDP gave them.

## The cause

`step()` looked only at its own rank's rows, though the stand-ins' gradients bring every rank the news.

## The fix

It raises if a stand-in's gradient is NaN. Under FSDP2 only two ranks have that gradient, so one number is reduced whenever FSDP
has reduced it. A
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

## Under `in_backward`

The other ranks had pushed their own, finite gradients before any could know. A vote that waits would deadlock with DDP if one rank's
pass uses no table: that rank votes only after its all-reduce, for which it needs the ranks that wait for its vote.

So the vote is an asynchronous all-reduce of one number, in a gloo group of its own (`torch/ranks/_vote.py`). A rank waits 20 ms for it in the
pass, a second after the pass, and for the client's timeout in `step()`, and pushes at the first of these at which all have agreed. A rank
that has run out of data under `Join` votes from a thread. If any objects, no row moves, no dense weight steps, and all raise.

It costs each step that all-reduce, a maximum over the rows' gradients and a sum over the dense ones. A host now
pushes only once the slowest rank has its gradients. If only the dense weights that come later in the pass have a NaN, the rows still take
their step, on gradients that are all finite.

The tests are `skip_a_nan_after_pushes_in_the_backward_pass`, the two after it, and
`keep_the_dense_weights_alike_if_only_one_ranks_rows_have_a_nan`.
