# Under `in_backward`, a `GradScaler` was refused after the rows had stepped

**How it showed.** Found by a model that tested the PyTorch layer. Trained rows moved by up to 534, where a sound step moves them by 0.008.

**The cause.** Only `step()` looked for a scaler, and `backward()` had pushed by then.

**The fix.** Once an optimizer has `in_backward`, a scaler marks the losses that it scales, and a pass that begins at one pushes nothing. Holding back only the first step's push would miss a scaler that begins later.

**What it cost.** `GradScaler.scale` is wrapped in such processes.

**The test.** `test_a_scaler_is_refused_before_the_backward_pass_pushes` in `tests/pytorch/scenarios/test_skipped_and_shared.py`.
