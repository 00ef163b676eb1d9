# A timer pruned the tables that were to be restored next

Found by an independent tester of [the fix before it](timer-pruned-what-was-being-restored.md).

**How it showed.** A new cluster got its tables back by one `restore --table` each. Between two of them `checkpoint --keep 1` saved the first table alone, and pruned the only copy of the second.

**The cause.** A restore ended its hold once it had succeeded, and a checkpoint cared about a lacking table only while that was loading.

**The fix.** A restore that leaves out a table which the cluster lacks holds its checkpoint for a day. So does a checkpoint that follows another cluster's.
That also covers trainers who make empty tables on the new cluster before the restore begins.

**What it cost.** One more checkpoint stays for a day.

**The test.** `test_a_prune_spares_a_checkpoint_with_tables_that_are_yet_...` in `tests/checkpoints/test_timer_beside_a_restore.py`.
