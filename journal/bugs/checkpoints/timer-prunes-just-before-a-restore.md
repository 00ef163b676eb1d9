# One run of a timer just before a restore pruned what it was to bring back

**How it showed.** Found by an independent tester of the operator's tools. `checkpoint --keep 1` ran once after one of two tables had been dropped to make room for its restore, as the guide advises.
Or it ran after all data folders had been put back from a backup. It exited with 0, and the only checkpoint with the rows was gone.

**The cause.** The checkpoint before was held only for listed occasions: another cluster, an accepted loss, or a table that was already being loaded.

**The fix.** It is held for a day, with a warning, whenever the new one does not take its place: if one of its tables has been dropped or replaced, if its history is later, or if some shard's log lacks its position or has another mark there.
That covers a trainer that makes the dropped table anew, and takes the place of the case of a table that is being loaded.

A second tester found that this kept a day's checkpoints while some table was imported afresh between them, until a disk was full. So the same set of replaced tables holds only the first checkpoint of a day,
and `embank.torch.save` holds none in its own folder, where the dense state that went with it is gone.
That tester also found that after a restore any table of the same name passed for the restored one. Now only one that was loaded does.
A third found that a roll-back then used up the hold of a table that was emptied later that day. So loaded and made tables count apart, and so do those that have lost over half their rows.

**What it cost.** Each checkpoint that was the last with a dropped table stays a day longer than `--keep` says, also if the table was dropped for good. Delete its file `restoring-*` to prune it at once.

**The tests.** `test_a_prune_spares_the_last_checkpoint_of_a_table_that_was_dropped_for_its_restore` and `test_a_prune_spares_a_checkpoint_that_is_newer_than_the_clusters_disks`, in `tests/checkpoints/test_timer_beside_a_restore.py`, and for the bound the last one there.
