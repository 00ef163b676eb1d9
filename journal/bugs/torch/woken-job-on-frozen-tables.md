# A woken job with frozen tables replaced its successor's save

**Found by** a model that tested the fixes of saves.

**How it showed.** Step 100 was confirmed, and the folder then held step 20.

**Cause.** Only a table's gradient counted as training, and programs that have not trained pass for colleagues.

**Fix.** A step of any optimizer since the resume counts.

**Cost.** Trainers of one job that take steps and save before they declare it are rivals.

**Test.** `test_a_job_whose_tables_are_frozen_has_successors_too`, in `tests/pytorch/test_successors.py`.
