# A restart that stalled before its first save shut out its successor

**Found by** a model that tested the fixes of saves.

**How it showed.** Both had resumed. The old one woke and saved, and the live one's next save raised.

**Cause.** Neither had trained, so they might have been trainers of one job. The later save then named its own attempt.

**Fix.** A save before any training names the attempt that has the folder, unless its own has a higher number.

**Cost.** Such a save reads the folder once more. It still succeeds, since a colleague's looks the same, and until the successor saves again a restart counts its steps from there.

**Test.** `test_a_restart_that_stalls_before_its_first_save_does_not_take_the_folder_by_it`, in `tests/pytorch/test_successors.py`.
