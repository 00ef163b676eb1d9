# A hook could not keep a gradient for a log

**How it showed.** Found by an independent tester of the stand-in gradients. In a pre-hook `copy.deepcopy(p.grad)` raised, and so did reading or saving `p.grad.detach().cpu()` later.

**The cause.** [An earlier fix](clipping-in-the-dense-step-misses-the-rows.md) gave hooks a watched gradient. It could not be copied, and `detach()` returned itself, which refuses reads after the hook.

**The fix.** A copy is a plain tensor. `detach()` gives a view that may be read at any time, and whose writes still reach the rows or raise. Both have the stand-in's values, as any read in a hook has.
A kept `.data`, and a gradient that FSDP2 has sharded, raise as before. That harms nothing, and the error names `dense_parameters`.

**The tests.** `test_a_hook_may_keep_gradients_for_a_log` and the one after it, in `tests/pytorch/test_step_hooks.py`.
