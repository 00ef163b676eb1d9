# Gradients that were set aside and put back never trained the rows

**How it showed.** An independent tester had a callback of `backward()` take each `.grad` away, and put them back before `step()`. The dense weights trained, the rows never moved, and nothing raised.
So it was if one pre-hook of a separate dense optimizer took them and the next put them back. Both were regressions, of the fixes for `zero_grad()` [in a callback](scaling-inside-backward-misses-the-rows.md) and [in a hook](zero-grad-in-a-step-hook.md).

**The cause.** A `.grad` of `None` at the end of the pass, or of a hook, was at once taken for `zero_grad()`.

**The fix.** The rows' gradient is kept until it is next used, as after `backward()`, or until the step's last pre-hook has run. If the anchor has its gradient again by then, the rows take their step.

**The cost.** A copy that is put back, such as a sum in `float32`, raises `WeightError` before any weight moves, as it does for one taken after `backward()`. Before those two fixes it passed, and whatever was done to the copy missed the rows.

**The tests.** `test_gradients_that_a_callback_sets_aside_train_the_rows_once_put_back` and the three after it in `tests/pytorch/test_step_hooks.py`.
