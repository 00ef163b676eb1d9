# Clipping by hand in a hook misses the rows

This is partly fixed.

**How it showed.** Found by an independent tester of the stand-in gradients. In a pre-hook of the dense optimizer, or a callback of `backward()`, a norm from `grad.pow(2).sum()` lacked the rows,
and `torch.clamp(grad, out=grad)` and `grad.view(-1).mul_()` missed them. Nothing raised.

**The cause.** Hooks may log anything, so the stand-in answers every read. Neither `out=` nor a view counted as a write.

**The fix.** `out=` is treated as the function in place. In one process a reshaped gradient stands for the rows too, and the squares of a gradient add up to those of the rows'.

**What it cost.** Squaring a gradient in a hook takes the rows' norm.

**What stays open.** Other norms by hand, such as of `abs()` or after `torch.cat`, and writes to a slice. The way of the fix does not reach them: ten numbers cannot have every norm of the rows, and a slice names no rows.
Two other ways were weighed, and not built. To raise on a scaling that follows a read would refuse a hook that logs and then scales by a constant. To answer reads in the rows' shape would break one that keeps a running mean.

A norm in a post-hook can be wrong too, though no weight is. Once both steps are over the rows' gradient is gone: [keeping it was tried](kept-gradient-stands-for-the-next.md), and held on to its memory.
Clipping in a post-hook must leave alone a gradient that may have yet to be pushed, so a second norm there has the rows unclipped. That would take a copy of it, which was not built.

**The tests.** `test_clipping_by_hand_in_a_hook_reaches_the_rows` in `tests/pytorch/test_step_hooks.py`. The four after it are expected to fail, and have each case of the README's entry.
