# A replica that outlived the saver had batches trained twice

**Found by** a tester, in the first version of [positions](../../design/positions.md).

**How it showed.** Under torchft, with two tables that took turns, 50 of 100 steps were replayed.

**Cause.** Only a group that had saved or resumed told a position.

**Fix.** The hosts of a declared job, or torchft's, begin in a run that is named after the job.

**Test.** `test_a_colleague_that_never_saves_tells_the_position_too` in `tests/pytorch/test_skipping_ahead.py`.
