# A child of `multiprocessing` dropped its updates, or never freed its clients

**How it showed.** A `forkserver` child whose client was made at import time exited with status 0, without the updates that its cache held. So did a forked child
whose thread connected after the target had returned. And a pool's worker kept four files for every client that it had closed, until it ran out.

**The cause.** Such children end without `atexit`, so each client registered a finalizer of `multiprocessing`. A child imports its modules before it knows that it is one,
and then clears the finalizers. It also runs them before it waits for its threads. And `close` never cancelled its finalizer, which held the client.

**The fix.** A connection registers its finalizer again once the child has started, and cancels it when it is closed. One that is made after the finalizers have run
is closed by a last thread, which waits for all others. A failure in any of these makes the exit status 120. A forked child that leaves its parent's job does nothing.

**The test.** The tests of a child's clients in `tests/client/test_forks.py`.
