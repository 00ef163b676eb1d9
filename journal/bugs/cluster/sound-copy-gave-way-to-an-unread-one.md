# A sound copy was given up for one that had not been read yet

**How it showed.** Suspected by the developer of [the check of former copies](damaged-former-copy-wiped-a-sound-one.md), and then shown on real processes. One holder was gone for good, and the other restarted with a bad extent.
While it was still reading its rows, `accept-loss` or `forget` made it the primary. A third server gave up its older, sound rows to be the backup. The bad extent then turned up.
The old rows were left as `former-N`, but on a nearly full disk they were deleted, and the shard started EMPTY.

**The cause.** A copy counted as having rows as soon as its log was open. Its extents are checked only as they are loaded.

**The fix.** `accept-loss` waits until the copy that it would choose has been read. So does a failover whose backup would have to give up rows that are too old to catch up.

**What it cost.** `accept-loss` takes as long as that reading, and at its `--timeout` says to wait. The shard could not have served any sooner.

**The test.** `test_no_sound_copy_gives_way_to_one_that_is_still_being_read` in `tests/cluster/test_former_copies.py`.
