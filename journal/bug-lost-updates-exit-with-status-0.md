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
