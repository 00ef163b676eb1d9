# A restart on a nearly full disk deleted the chosen former copy

**How it showed.** Found by a developer who wrote the missing test for [an earlier fix](restart-orphaned-the-chosen-former-copy.md). `accept-loss` named a former copy, whose server restarted on a nearly full disk before it had gone back to it.
The rows were deleted, and the next `accept-loss` started the shard EMPTY.

**The cause.** The chosen copy is spared by the map, and a server that has just started has none until the coordinator has stored one that names it.

**The fix.** Until then it goes by the map that it had saved (`node/src/server/former_copy.rs`).

**What it cost.** One more read of that file for each former copy.

**What stays.** A former copy that is not known to be chosen still gives way on a nearly full disk, so that it never keeps the new copy out. One whose server stopped before it had saved the choice did too, until [a later fix](unsaved-choice-of-a-former-copy.md) replaced this one.

**The test.** `test_old_rows_that_were_chosen_outlast_a_restart_on_a_nearly_full_disk` in `tests/cluster/test_former_copies.py`.
