# A signal replaced `UpdatesLost` on its way up

**How it showed.** Read in the code by a model that fixed exits. A handler's `sys.exit(0)` in any `finally` or `__exit__` that the error passed ended the program well. So did one that a save or a load had held back.

**The cause.** A loss is raised once, and Python lets a handler's exception replace the one under way. It may run the handler before the first line of `__exit__`, where no `try` can reach.

**The fix.** While a loss's exception lives, `_losses.py` wraps the handlers. Inside embank's call, whatever they raise becomes the loss's cause. Outside it only an exit with 0 does. Raising the loss again at the close was rejected: nothing says whether the program has caught it.

**What it cost.** `signal.getsignal` returns a wrapper meanwhile. An exit with 0 from a handler, inside the program's own `except UpdatesLost` block, raises the loss again.

**The test.** `test_a_signal_on_the_way_up_does_not_take_the_place_of_a_loss` in `tests/jobs/test_end_of_a_job.py`.
