# Clipping in the dense optimizer's hook or step misses the rows

This is open. A fix was made and undone.

## How it showed

With `clip_grad_norm_` in a step hook, or in the `step()` of an optimizer such as `BertAdam`, the rows take the whole step, and the dense weights are clipped by a norm that lacks them.
Found by an independent tester of the clients.

## The cause

embank's global hook makes the anchors' gradients plain tensors before the optimizer's own hooks run, and `Optimizer(dense=...)` has pushed by then.
In the same way, what a hook writes to an anchor after the step is undone in silence, and one that reads the model can be blamed for a write.

## What was tried

`add7524a` and `f17ff6ed` pushed after the optimizer's own hooks, and after the whole step of any optimizer that is not PyTorch's, in which the clipping functions still reached the rows.

## Why it was undone

An independent tester of that fix found that it broke optimizers that never clip, all in silence:

- A `step()` that raised `Unavailable` had moved the dense weights. After `zero_grad()` they kept a step that the rows never took, or took the batch twice. A plain repeat ran the hooks before the step twice, and those after it never.
- What an optimizer does after its update came before the push. If it stepped a scheduler, the rows got the next step's rate. If it called the outer `zero_grad()`, they never trained. If it evaluated the model, it saw old rows.

The tester also showed that it was incomplete. Clipping still missed the rows with two optimizers of which the rows' steps first, in a `step` that is replaced on the instance, and in a global hook.
So did scaling in a hook of an optimizer inside a wrapper.

That is worse than the bug, so the push comes first again.

## What may fix it

Keep that order, and raise when a clipping function meets an anchor's gradient that no longer stands for the rows'.

## The tests

In `tests/pytorch/test_one_optimizer.py`, `test_clipping_in_the_dense_optimizers_hook_or_step_reaches_the_rows_or_raises` and the one after it are expected to fail.
`test_a_step_that_is_unavailable_leaves_the_weights_of_any_dense_optimizer_alone` fails with the fix that was undone.
