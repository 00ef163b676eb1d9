# `torch.tensor(weight)` gave NaN

## How it showed

`torch.tensor`, `as_tensor`, `new_tensor`, `asarray`, `Variable`, `vmap` and `other.data = weight` gave a converted weight's shape, full of NaN, with no error.
Found by an independent tester of the clients.

## The cause

They ask no subclass's `__torch_function__`, and so found the filler that had replaced the rows.

## The fix

The weight gets the insides of a tensor that the dispatcher asks, as rows in a state dict do, and answers with a copy of the rows.
Those insides are sparse, so PyTorch raises for `other.data = weight`, which takes the memory and runs no operator.
That has no hook, so the message is PyTorch's, and the guide says what to do.

## What it cost

Nothing in a step.

## The test

`test_what_asks_no_subclass_finds_the_rows_too` and the one after it, in `tests/pytorch/test_weight.py`.
