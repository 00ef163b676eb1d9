# A gradient that was set aside and put back lacked the rows'

## How it showed

A script kept each `p.grad`, called `zero_grad()`, and assigned them again. The dense weights then took the step, and the rows did not.
Found by an independent tester of the clients.

## The cause

The rows' gradient is dropped when the anchor's is cleared, and nothing told the old tensor.

## The fix

The old tensor is marked, and a step that finds it raises, until it is zeroed. A view of DDP's buckets is not marked, since DDP puts it back itself. In PyTorch too, the next pass writes over it.

## What it cost

Nothing.

## The test

`test_a_gradient_that_was_dropped_cannot_be_put_back` and the one after it, in `tests/pytorch/test_anchor.py`.
