# A signal's handler took the place of a loss

**Found by** a model that tested the fixes of closes and exits.

**How it showed.** A SIGTERM just as the agent died made a trainer exit with 0 and no output, though its steps were lost.

**Cause.** The pending handler ran in `Error.__init__`, after the loss had been taken from the cache, and its `SystemExit` was raised instead. A handler during a close likewise replaced the error that had led to the close, or a background save's failure.

**Fix.** The exception is built without Python code. Pending handlers then run before a loss is raised, and what they raise becomes its cause. In a close, an exit with 0 gives way to any of those failures. A signal that arrives in the microseconds while Python unwinds can still replace any exception.

**Cost.** A program that catches the loss finds the handler's exception only in `__cause__`.

**Test.** `tests/jobs/test_end_of_a_job.py`: `test_a_pending_signal_does_not_take_the_place_of_a_loss`. `tests/pytorch/test_end_of_a_background_save.py`: `test_a_notice_during_the_wait_does_not_hide_the_failure`.
