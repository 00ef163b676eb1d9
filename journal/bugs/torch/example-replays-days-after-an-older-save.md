# The example replayed whole days after an older save had come back

**Found by** a review of 0.5.

**How it showed.** The folder of saves was put back from a backup that was a day old. The job said that it had resumed past that day, and then trained all of it again.

**Cause.** `Days.pass_over` applied the skip only to the open day, and dropped the rest.

**Fix.** The loader's place keeps the steps that are left, with their ranks and batch, and each day that is opened takes its part.

**Cost.** A restart from a save of 0.5 has a margin, which can now take two batches of the next day.

**Test.** The test of `pass_over` in `tests/pytorch/test_days.py`, whose crashed job now goes on into later days.
