# `accept-loss` gave a shard to a server with no room

**Found by** a model that tested the operator's tools.

**How it showed.** The new backup came to 69 MiB of its 40, though another server had room. All writes then got `UpdatesLost`.

**The cause.** `accept-loss` took the first server on another machine. And a backup that was meant to take only the log built all rows from it, if the log still began at its first entry.

**The fix.** It prefers a server with room, and otherwise sends only the log. Such a backup's log never starts at the beginning. It costs nothing.

**The test.** `test_an_accepted_loss_fills_no_server` in `tests/cluster/test_no_room.py`, seen failing without the fix.
