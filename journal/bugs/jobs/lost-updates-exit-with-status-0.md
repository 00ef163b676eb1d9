# Lost updates left the exit status 0 after any restore or `accept-loss`

**How it showed.** A program's last flush lost its updates to a table that the restore had not touched. The loss was printed, but a scheduler saw a success.

**The cause.** The audit had met the status 120 in workers that a restore had shut out, and `2fd8d1e` excused every loss whose reason is `HistoryChanged`.
But tables that a checkpoint lacks keep their rows, and so do the sound shards after `accept-loss`.

**The fix.** That commit is undone. The audit's workers now close their clients themselves once they are shut out, and allow only that one reason for a loss.
The audit still takes every status but 0 for a violation.

**The cost.** A program that restores under its own unflushed updates exits with 120, unless it calls `reopen` on those tables.

**The test.** `test_updates_that_a_restore_has_shut_out_set_the_exit_status_too` in `tests/client/test_lifetime.py`.

**A sibling: a client that an exit handler makes.** Python never runs a handler that is registered by another. Such a client was flushed only as the interpreter
took it apart, and a loss left the status at 0, often without a word. Now every connection that is still open after the last handler is closed then, and a failure gives 120.
`test_a_client_that_an_exit_handler_makes_is_flushed` in `tests/client/test_lifetime.py` shows it.

The same held for a client that one of a `multiprocessing` child's last finalizers makes: its updates were dropped in silence. The very last finalizer now
closes it. `test_a_client_that_a_childs_finalizer_makes_is_flushed` shows it.

**A sibling: exit handlers that are run or cleared early.** After `atexit._run_exitfuncs()` or `atexit._clear()` Python has forgotten ours, so a later loss left the status at 0. A forked
child of such a program did not even flush, since `multiprocessing` took its finalizers for done. Now a hook of `threading`, which runs just before the handlers and cannot be cleared, puts ours back,
and has such a child's connections closed after its last thread. If a thread that outlives the main one clears them, a last thread does what the hook did.
A program that ends with `os._exit` still has the status that it gives.
`test_a_program_that_runs_or_clears_its_exit_handlers_early_still_flushes` shows it.
