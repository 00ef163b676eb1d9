# Clipping in the dense optimizer's hook or step misses the rows

This is fixed for an optimizer's own hooks, and partly open for its `step()`. An earlier fix was undone.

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

## The fix

The push still comes before the dense weights move. `_step_hooks.py` has the rest.

- `Optimizer` runs the pre-hooks of `dense` ahead of the push, and skips them in the step itself. If the push raises, a repeat on the same gradients does not run them again.
- Each pre-hook gets a watched gradient, so its scaling and clipping reach the rows if they are still waiting. It may read anything, since hooks log. Other writes raise, as they do outside a hook.
- PyTorch's three clipping functions all begin with one helper, which is wrapped to give them a watched alias. So the optimizer's own kernels still see plain tensors.
- A pushed gradient is kept until the dense optimizer has stepped, so the norm is right after the push too. A bound that is not reached changes nothing. One that is raises, before the dense weights move.
- The anchors are put back before each post-hook, and checked after it.

Hooks are wrapped where they are. One more hook beside them would break a hook that removes itself.

## What it cost

The pre-hooks of `dense` now run before global ones. An optimizer with post-hooks waits for the GPU after each, to check the anchors. Nothing changes for one without hooks.

## What stays open

- Whether a `step()` clips is known only once it runs, and running it first is what was undone. So the rows take one unclipped step before the error.
- `grad.mul_()` in a `step()` is also how optimizers write their own rule, which is not meant for the rows. It is let pass.
- Ranks without DDP or FSDP2 may average gradients in a hook. embank has averaged the rows' already, so a division there is let pass too.
- A hook may log a norm on several ranks, where no rank has the rows'. It gets that of the stand-in. Assigning `.grad` in a hook is not seen.

## The tests

`tests/pytorch/test_step_hooks.py`, in which some are expected to fail, and the scripts with hooks in `test_under_ddp.py`.
`test_a_step_that_is_unavailable_leaves_the_weights_of_any_dense_optimizer_alone` in `test_one_optimizer.py` fails with the fix that was undone.
