# An unreadable manifest passed for none

Found by an independent tester of [the holds on checkpoints](new-tables-passed-for-a-restore.md).

**How it showed.** S3 refused reads of the latest manifest for some seconds, or that manifest was cut short. The next checkpoint of a new cluster then held nothing, and its prune took the only copy of the rows.

**The cause.** Any failure to read that manifest counted as there being none.

**The fix.** A checkpoint passes over damaged manifests to the latest sound one, and fails if one cannot be read just then.

**What it cost.** Such a checkpoint has to be repeated, where it used to start afresh. A second tester showed that a manifest which stays unreadable stops all checkpoints, so the error now says to move it away.

**The test.** `test_and_whatever_else_has_happened_on_the_new_cluster` in `tests/checkpoints/test_timer_beside_a_restore.py`.
