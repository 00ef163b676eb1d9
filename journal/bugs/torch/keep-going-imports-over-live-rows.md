# A TorchRec restore that was to keep the rows replaced them

**Found by** a model that tested this release's fixes for regressions.

**How it showed.** A folder had `rows.save`'s part and an export. An evaluator restored with `"keep going"` and loaded, and its first lookup undid 50 steps.

**Cause.** [The import of a loaded plain checkpoint](kill-between-torchrecs-two-saves.md), new in this release, ignored what `restore` had been told.

**Fix.** It happens only after a roll-back that spares no table. Otherwise the next use raises, and the rows stay.

**Cost.** A job that skips ahead, and is killed between its first two saves after moving in, has to roll back once.

**Test.** `test_only_a_roll_back_of_all_tables_takes_such_a_checkpoints_rows`, in `tests/pytorch/with_torchrec/test_one_folder.py`.
