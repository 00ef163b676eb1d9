# A restore after a drain failed the other ranks

**Found by** a model that tested the fixes for regressions.

**How it showed.** All ranks drained, and rank 0 restored or imported the best rows. The others' closes raised `HistoryChanged`.

**Cause.** A regression of `34cb7c6a`: only the calling client knew that the replacement was meant.

**Fix.** A close answers for a replaced table only if the trainer has stepped since its last successful drain.

**Cost.** A stranger's replacement after the last drain goes untold, like one after the close. A new history of the whole cluster still fails the other ranks' closes, since it may be an accepted loss.

**Test.** `tests/jobs/test_after_a_drain.py`: `test_a_close_tells_of_a_replacement_only_for_undrained_steps`.
