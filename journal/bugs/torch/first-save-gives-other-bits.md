# A roll-back to the first save gave other bits

**Found by** a model that tested saves.

**How it showed.** On two hosts, 965 of 1,000 rows differed from the undisturbed run's.

**Cause.** Ending a job that had taken no step took empty steps after the save had noted its step. Step numbers seed the rounding.

**Fix.** The next job begins at the step that was saved.

**Cost.** None.

**Test.** `the_step_after_a_save`, in `tests/pytorch/test_saves_of_several_ranks.py`, and the example's run through three kills in `test_examples.py`.
