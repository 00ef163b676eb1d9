# Clipping in the dense optimizer's hook or step missed the rows

## How it showed

With `clip_grad_norm_` in a step hook, or in the `step()` of an optimizer such as `BertAdam`, the rows took the whole step, and the dense weights were clipped by a norm that lacked them.
Found by an independent tester of the clients.

## The cause

embank's global hook made the anchors' gradients plain tensors before the optimizer's own hooks ran, and `Optimizer(dense=...)` had pushed by then.
In the same way, what a hook wrote to an anchor after the step was undone in silence, and one that read the model could be blamed for a write.

## The fix

The anchors are handed over after the optimizer's own hooks, and taken back before those that follow the step. The push comes after the first kind too.
In the step of an optimizer that is not PyTorch's, calls from the clipping functions still reach the rows. Such an optimizer steps before the push.
The push is checked beforehand, and if it fails all the same, a second call does not step the dense weights twice.

Arithmetic by hand inside `step()` cannot be told from the optimizer's rule, as in LARS, and does not reach the rows.

## What it cost

An optimizer that is not PyTorch's pays a Python call for each operation on an anchor's gradient. The push no longer overlaps its step, and the gradients are merged and checked twice.

## The test

`test_clipping_in_the_dense_optimizers_hook_or_step_reaches_the_rows` and the three after it, in `tests/pytorch/test_one_optimizer.py`.
