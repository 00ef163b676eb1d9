# A model that 0.3 had pickled could not step

**Found by** a model that tested this release's fixes.

**How it showed.** `AttributeError` at its first step.

**Cause.** Its record lacked the new field for marks.

**Fix.** Unpickling fills in missing fields.

**Cost.** None.

**Test.** `test_a_pickle_of_an_earlier_release_has_no_marks`, in `tests/pytorch/test_earlier_runs.py`.
