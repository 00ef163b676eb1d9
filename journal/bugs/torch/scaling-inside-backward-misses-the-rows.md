# Gradients that were scaled before `backward()` had returned missed the rows

## How it showed

`p.grad.mul_(0.5)` for every parameter, in a `queue_callback`, halved the dense weights' step and not the rows'. Found by an independent tester of the clients.

## The cause

An anchor's gradient was watched only from the end of the pass, since DDP and FSDP copy and divide it in callbacks of their own.

## The fix

A hook on the anchor has its gradient watched as soon as the pass has added to it. The rows' gradient of that pass is complete by then, and is handed over if anything asks for it.
In one process, scaling, clamping and norms then reach the rows. Other reads are let pass, since hooks log, and other writes raise.

Under DDP and FSDP2 the effect depends on whether a callback runs before or after theirs, so scaling and clamping raise. Their own work is not seen: DDP's is in C++, and FSDP scales other tensors.

## What the fix broke

An independent tester found two regressions, and an older bug beside them. All three are fixed.

- The compiler traced the new hook. `backward()` in a compiled function crashed, and on older versions a compiled `clip_grad_norm_` missed the rows. The hook and the gradient's class are now kept from it.
- A pass that failed after a callback had taken a norm left the rows a gradient that `zero_grad()` missed. A norm now hands nothing over, and after a write `zero_grad()` is noticed.
- `zero_grad()` in a callback missed the rows. In one process the end of the pass now drops their gradient, unless a dense optimizer has stepped first.

## What it cost

One Python call for each table in each backward pass.

## What stays open

Ranks that use neither may average gradients by hand in a callback. embank averages the rows' itself, so a division there is let pass, and so is any other scaling.
Assigning `.grad` during the pass is not seen, since DDP does that too. The README lists both with the arithmetic in a dense optimizer's step.

## The tests

`test_scaling_in_a_callback_of_the_backward_pass_reaches_the_rows` and the five after it in `tests/pytorch/test_one_optimizer.py`, and `scale_in_a_callback` in `test_under_ddp.py`.
