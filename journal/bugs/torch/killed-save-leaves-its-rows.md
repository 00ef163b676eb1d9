# A killed save's rows stayed for a day, or for good

**Found by** a model that tested saves under faults.

**How it showed.** After one kill in a save, no save fitted on a volume of 3.6 times the table. A kill just after the checkpoint's manifest left a copy that no save ever removed.

**Cause.** A save claimed its rows only once their checkpoint had a number. Until then nothing proved whose they were, so they were spared.

**Fix.** A save notes a random tag in its folder before it writes, and its row files have that tag in their names. Whoever removes the save removes those files and their checkpoint, under the location's lock, apart from files that another checkpoint shares.

**Cost.** One more empty file is made and removed in each save. On S3, or without locks, the rows go only once the next save has succeeded. Those at a `tables_url` are still left to `prune_checkpoints`.

**Test.** `test_the_next_save_first_removes_the_rows_of_one_that_was_killed`, in `tests/pytorch/test_whose_saves.py`.
