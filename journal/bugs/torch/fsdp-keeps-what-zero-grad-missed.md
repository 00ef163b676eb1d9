# Under FSDP2 the rows drop a gradient that `zero_grad()` misses in dense weights

## How it showed

This is open. An independent tester compared random loops with plain PyTorch's. The rows differed, with no error, after a `zero_grad()` between unsynchronised
micro-batches, and after `model.zero_grad()` while the weights were gathered, as after a step with `set_reshard_after_backward(False)`.

## The cause

FSDP keeps a weight's gradient in up to three places: on the gathered parameter, on the sharded one, and in a buffer for HSDP's all-reduce or another dtype.
A `zero_grad()` clears only the parameter that it is given, and the rest goes into the next step, even if a step has applied it already.
The rows have one gradient. It is dropped whole when the stand-in that it follows is cleared, by `Optimizer.zero_grad()`, and by a step.

## What was tried

The loops were cut down to two or three passes, and FSDP's reduction was read. Two other causes among them were fixed: [zeros for unused tables](fsdp-zeros-hide-zero-grad.md)
and [clipping while gathered](fsdp-clipping-misses-gathered-weights.md). For this one, two ways were weighed, and neither was built:

- To match PyTorch, the rows need a gradient for each of FSDP's places, and must keep one after it was pushed. Scaling, clipping and every check for `zero_grad()` assume one.
  It would also make `Optimizer.zero_grad()` keep a gradient that it promises to drop.
- To refuse, a `zero_grad()` that misses must be told from a harmless one. Only `Optimizer`'s own is seen when it happens, and it is also how a loop recovers from a failed pass.

## The test

`test_rows_keep_what_fsdp_keeps_through_zero_grad`, an expected failure, in `tests/pytorch/test_fsdp_loops.py`.
