# Under DDP and FSDP2, `.grad.data.mul_()` and `zero_grad()` in a callback missed the rows

**How it showed.** An independent tester compared callbacks of `backward()` with plain PyTorch. Scaling through `.data`, `detach()` or `out=`, and `zero_grad()`, changed the dense gradients alone, and nothing raised.
So did scaling a view in a pre-hook. Two regressions lay beside these: pickling a gradient in such a callback raised, and so did adding to one that a hook had kept from an earlier step.

**The cause.** Aliases stood for the rows, and the end of the pass followed `zero_grad()`, only in one process.

**The fix.** Under DDP and FSDP2 an alias of the whole gradient stands for the rows too. Scaling it during the pass raises, as for `.grad` itself, and in a pre-hook it reaches them.
`zero_grad()` is followed, unless DDP has filled the gradient again. A gradient may be pickled there, and one whose step is over may be written to.

**The cost.** Ranks that are wrapped in DDP but average `.grad.data` by hand in a callback now get the error too. They must do it after `backward()`.

**What stays.** The README's known issues list a sum of squares in another dtype, pickling in a post-hook, `add_` or `copy_` in a callback on several ranks, and zeroing there on ranks that use neither wrapper. The last two are also how ranks average gradients by hand.
They also list `gradient_as_bucket_view`: in the first two passes DDP gives the anchor a new view, which is not watched until the pass is over.
PyTorch's `clip_grad_norm_` in a post-hook on several ranks still raises on purpose, since the norm that it returned lacked the rows.

**The tests.** `scale_an_alias_in_a_callback` and the five scripts after it in `tests/pytorch/test_under_ddp.py`, and `test_a_hook_may_add_up_gradients_for_a_log` in `test_step_hooks.py`.
