# A save that never finished made a live job's saves raise

**Found by** a model that tested this release's fixes for regressions.

**How it showed.** Another program resumed, began a save, and was killed or failed. Every later save of the only live job raised `Conflict`.

**Cause.** [The new check for successors](woken-job-replaces-its-successors-saves.md) counted saves that had only begun.

**Fix.** Only the last finished save counts. To notice one that finishes meanwhile, a save looks once more after its manifest, before it removes anything.

**Cost.** A few more small reads. A successor's first save can still be replaced if it ends between that last look and the old job's prune. Its next save then takes the folder back.

**Test.** `test_a_save_that_never_finished_takes_nobodys_place`, in `tests/pytorch/test_successors.py`.
