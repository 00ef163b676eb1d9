# Gradients that are scaled before `backward()` has returned miss the rows

This is open.

## How it showed

`p.grad.mul_(0.5)` for every parameter, in a `queue_callback`, halved the dense weights' step and not the rows'. Found by an independent tester of the clients.

## The cause

An anchor's gradient is watched only from the end of the pass, since DDP and FSDP copy and divide it in callbacks of their own.

## What may fix it

No fix was tried. Outside a process group, a step could refuse an anchor's gradient that is not a whole number of lookups. That would miss a halving of two, and all of it under DDP.

## The test

`test_scaling_in_a_callback_of_the_backward_pass_reaches_the_rows_or_raises` in `tests/pytorch/test_one_optimizer.py` is expected to fail.
