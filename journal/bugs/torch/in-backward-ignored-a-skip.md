# Under `in_backward`, a skipped batch trained the rows in silence

**How it showed.** A lead of a model that tested the PyTorch layer. `zero_grad()` and then `step()` skipped the batch for the dense weights alone.

**The cause.** Clearing a gradient was never too late, unlike any other change of it.

**The fix.** `step()` raises if a pushed gradient was cleared before the dense weights had their step. Nothing can raise sooner, since the push comes first.

**What it cost.** Such a loop now raises at its first skipped batch, which the rows have taken.

**The test.** `test_a_gradient_that_the_backward_pass_has_pushed_cannot_be_dropped` in `tests/pytorch/scenarios/test_refused_steps.py`.
