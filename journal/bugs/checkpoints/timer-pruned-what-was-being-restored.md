# Checkpoints on a timer pruned the one that was being restored

Found by an independent tester of the operator's tools.

**How it showed.** `embank checkpoint --keep N` ran on a timer while a table was restored after a drop, or into a new cluster. Each run saved "0 rows of 0 tables" and pruned.
After `N` runs the restore failed for a missing file, the cluster had no table, and the URL had only empty checkpoints.

**The cause.** A restore held nothing at its URL. And a checkpoint leaves out the tables that are loading, so it took a cluster in mid-restore for whole.

**The fix.** A restore marks its checkpoint with an empty file, which a prune respects. The mark outlives a failed or killed restore by a day.
A checkpoint is refused if it would lack a table of the latest one that is being restored, or if it would have none where the latest has some.
If the marks do not show that restore, it [goes on and holds the latest for a day](import-kept-others-from-being-saved.md).

**What it cost.** While a dropped table is restored, no checkpoint of the other tables goes to that URL, except by `embank.torch.save`. The same holds for the hidden table of a killed restore, until it is dropped. The error says so.
A restore that may not write warns, and a prune can then still take the checkpoint that it reads if newer ones have those tables.

**The test.** `tests/checkpoints/test_timer_beside_a_restore.py`.
