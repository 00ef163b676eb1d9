# A forked worker kept a dead save's lock

**Found by** a model that tested saves.

**How it showed.** After the trainer was killed in a background save, the restarted job's saves raised `CheckpointLocked`.

**Cause.** A child shares its parent's `flock`.

**Fix.** A forked child closes the locks' files.

**Cost.** None.

**Test.** `test_a_child_that_is_forked_during_a_save_does_not_keep_its_lock`, in `tests/pytorch/test_whose_saves.py`.
