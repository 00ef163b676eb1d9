# The chosen former copy was deleted if its server had not saved the choice

**How it showed.** Found by an independent tester of [an earlier fix](full-disk-deleted-the-chosen-former-copy.md). A server died just as `accept-loss` named its former copy, and restarted on a nearly full disk under a slow coordinator.
The rows were deleted, and the next `accept-loss` started the shard EMPTY.

**The cause.** Until a run had a map, it went by the saved one, which lacked the choice.

**The fix.** No former copy gives way to a nearly full disk before this run has a map (`node/src/server/former_copy.rs`). No new copy can arrive before that.

**What it cost.** A restarted server frees that room only once a coordinator has taken it. If its disk is full to the last byte, it holds no room, and it has missed a restore or an accepted loss, it cannot save that map, and some disk must be freed by hand.

**What stays.** A running server whose disk becomes nearly full between its report and the map with the choice still lets the copy go.

**The test.** `test_old_rows_that_were_chosen_outlast_a_restart_on_a_nearly_full_disk` in `tests/cluster/test_former_copies.py`, with `has_saved_choice` false.
