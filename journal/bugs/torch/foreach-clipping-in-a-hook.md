# `clip_grad_norm_(foreach=True)` in a hook left the rows out of the norm

**How it showed.** An independent tester compared it with plain PyTorch 2.16, in a pre-hook and in a callback. All weights were clipped too little, and on several ranks the refusal was bypassed.

**The cause.** In a hook, `_foreach_norm` was answered by the stand-in if it had any keyword argument, and that version passes `dtype`.

**The fix.** It is answered by the rows with keyword arguments too. It costs nothing.

**The test.** `test_a_norm_of_a_list_of_gradients_in_a_hook_has_the_rows` in `tests/pytorch/test_step_hooks.py`.
