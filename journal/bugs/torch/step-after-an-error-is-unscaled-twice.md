# The step after one that raised was unscaled twice

**How it showed.** Found by a model that tested the PyTorch layer. After `Unavailable` and a dropped batch, the rows moved 65,536 times too little.

**The cause.** `GradScaler` leaves `grad_scale` on an optimizer whose step raises, and multiplies the next by it.

**The fix.** `step()` removes the scaler's attributes when it raises.

**What it cost.** None.

**The test.** `test_the_step_after_one_that_raised_is_unscaled_once` in `tests/pytorch/scenarios/test_skipped_and_shared.py`.
