# FSDP2's `finalize_backward()` raises

## How it showed

This is open. An independent tester used `set_manual_backward_finalization(True)` on PyTorch 2.16. `finalize_backward()` raised `WeightError`, or
"Final callbacks can only be installed during backward pass". No step has been taken by then.

## The cause

It reduces gradients outside any backward pass. There FSDP's handling of the stand-in's gradient passes for the user's, which cannot reach the rows and is refused.
On several ranks, the hook that shares overflows also queues its work for the end of a pass, and there is none.

## What was tried

The error was reproduced and traced, and no fix was built. The hook could do its work at once. But the refusal would have to be lifted for FSDP alone, which only the call stack
or a wrapper around its private methods can tell, and `async_op=True` ends the reduction at yet another time. A mistake there would turn an error into a lost gradient.

## The test

`test_backward_can_be_finalized_by_hand`, an expected failure, in `tests/pytorch/test_fsdp_loops.py`.
