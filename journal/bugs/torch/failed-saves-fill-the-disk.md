# Failed saves filled the disk for good

**Found by** a model that tested the operator's tools.

**How it showed.** Each save that failed for lack of room left its rows, until no save fitted even on an otherwise empty disk.

**Cause.** Only a save that succeeded removed anything.

**Fix.** Under the folder's lock, a save calls off unfinished ones and removes their files, before it writes and after a file error. Row files that no checkpoint names stayed for a day, until [a later fix](killed-save-leaves-its-rows.md).

**Cost.** A save reads the folder's manifests once more.

**Test.** `test_saves_that_fail_or_are_killed_do_not_pile_up`, in `tests/pytorch/test_whose_saves.py`.
