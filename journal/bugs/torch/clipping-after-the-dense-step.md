# Clipping in a hook after the dense step clipped the rows

**How it showed.** Found by an independent tester of the stand-in gradients. `clip_grad_norm_` in a post-hook changes no weight in PyTorch. It clipped rows that had yet to step, and raised if they had stepped.

**The cause.** [An earlier fix](clipping-in-the-dense-step-misses-the-rows.md) let PyTorch's clipping reach the rows during the whole step, which includes those hooks.

**The fix.** In a post-hook the clipping functions still get the rows' norm, but scale and clamp nothing of theirs. So a second norm in that hook counts the rows as they were.

**The test.** `test_clipping_in_a_hook_after_the_dense_step_changes_no_weight` in `tests/pytorch/test_step_hooks.py`.
