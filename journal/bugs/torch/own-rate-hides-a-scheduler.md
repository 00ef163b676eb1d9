# A table's own rate hid a scheduler on the dense optimizer

**How it showed.** Found by a model that tested the PyTorch layer. The dense rate decayed and the rows' never did, with no error.

**The cause.** The check passed over a table for good once it had its own rate or any scheduler.

**The fix.** Each move of the holding group's rate is compared with the table's. One that the table does not follow raises, if the table has no schedule or the wrapped optimizer has a scheduler itself. Raising for every such move would refuse schedules that differ by group. `ReduceLROnPlateau` leaves no mark on its optimizer, so beside a schedule of the table's it is not seen.

**What it cost.** None.

**The test.** `test_a_scheduler_on_the_dense_optimizer_alone` in `tests/pytorch/scenarios/test_skipped_and_shared.py`.
