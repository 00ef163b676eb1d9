# `embank.torch.clip_grad_norm_` was wrong in a hook or callback

**How it showed.** An independent tester compared it with PyTorch's function. In a callback of `backward()`, and in a pre-hook after the rows had stepped, it neither counted nor clipped them.
In a post-hook of a dense optimizer that steps first it clipped them, though PyTorch changes no weight there. Nothing raised.

**The cause.** It took the gradients that were waiting, and never asked where it was called.

**The fix.** In a callback it first takes over the pass's gradients, or raises under DDP or FSDP2, as scaling does. In a post-hook it leaves the rows alone.
Inside a dense step that follows the rows' it raises, [one step too late](clipping-in-the-dense-step-misses-the-rows.md).

**The cost.** There it raises even if the bound is not reached, since the norm would lack the rows.

**The tests.** `test_our_own_clipping_in_a_hook_does_as_pytorchs_or_raises` in `tests/pytorch/test_step_hooks.py`, and `clip_in_a_callback` in `test_under_ddp.py`.
