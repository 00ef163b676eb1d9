# A reader took a save that the job had gone behind

**Found by** a model that tested the PyTorch layer.

**How it showed.** After a roll-back to an earlier save, `resume` gave step 1 and `Reader(folder)` the rows of step 2.

**Cause.** The reader took the save with the highest number.

**Fix.** It passes over abandoned saves, as `resume` does. `embank.saves` still lists them, so the guide no longer takes its last.

**Cost.** None.

**Test.** `tests/pytorch/test_readers_of_saves.py`.
