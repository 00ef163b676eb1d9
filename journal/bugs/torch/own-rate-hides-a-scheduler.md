# A table's own rate hid a scheduler on the dense optimizer

**How it showed.** Found by a model that tested the PyTorch layer. The dense rate decayed and the rows' never did, with no error.

**The cause.** The check passed over a table for good once it had its own rate or any scheduler.

**The fix.** Each move of the holding group's rate is compared with the table's. One that the table does not follow raises, if the table has no schedule or the wrapped optimizer has a scheduler itself. Raising for every such move would refuse schedules that differ by group. `ReduceLROnPlateau` leaves no mark on its optimizer, so the first fix missed it beside a schedule of the table's. Its `step` is now wrapped to note its optimizer. A rate that is written straight into a dense group beside such a schedule counts as meant.

**What it cost.** One more of PyTorch's methods is wrapped.

**The test.** `test_a_scheduler_on_the_dense_optimizer_alone` in `tests/pytorch/scenarios/test_skipped_and_shared.py`.
