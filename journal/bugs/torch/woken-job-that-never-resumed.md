# A woken job that had never resumed or saved replaced its successor's save

**Found by** a model that tested the fixes of saves.

**How it showed.** A job was paused before its first save. Its successor resumed and saved step 100, and the folder then held step 2.

**Cause.** Its first save joined the folder's latest attempt, as that of a new run in a used folder does.

**Fix.** It yields to a program that resumed after its tables had got their first job or optimizer. [The cluster's logs give that order](../../design/who-owns-a-folder-of-saves.md).

**Cost.** A resume and a first job or optimizer each ask the coordinator and every server once. If those do not answer in time, the order is unknown and the save goes through as before.

**Test.** `test_a_job_that_has_never_resumed_or_saved_has_successors_too`, in `tests/pytorch/test_successors.py`.
