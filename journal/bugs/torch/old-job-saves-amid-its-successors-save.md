# An old job took the folder back by saving amid its successor's first save

**Found by** a model that read the fixes of saves. It was then reproduced with two processes.

**How it showed.** The old job saved with `tables=False` while its successor's rows were being written. Its next full save replaced the successor's confirmed one.

**Cause.** The finished save with the highest number said whose the folder was, and numbers follow the order in which saves begin.

**Fix.** The latest attempt counts, among the finished saves back to the last with rows.

**Cost.** Up to two more small reads. The old job's dense save stayed the newest, [until a later fix](woken-job-of-the-same-name.md).

**Test.** `test_an_old_job_does_not_take_the_folder_back_by_saving_amid_its_successors_save`, in `tests/pytorch/test_successors.py`.
