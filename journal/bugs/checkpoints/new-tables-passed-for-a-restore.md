# A trainer's own tables passed for a restore

Found by an independent tester of [the fix before it](timer-pruned-between-two-restores.md).

**How it showed.** A timer still pruned the checkpoint that was yet to be restored, if on the new cluster a trainer had first imported its table or saved, or if after a loss the table had been dropped and made anew.

**The cause.** Any import, or any new id, counted as the restore. And a job's save held no checkpoint of another cluster.

**The fix.** The last checkpoint of another cluster, or before a loss, is held by whoever follows it.
A first version left out the hold after a restore, and a second tester fooled it with the restore of another URL.

**What it cost.** After any move to a new cluster, and any loss, one more checkpoint stays for a day, with a warning. That goes for the folder of `embank.torch.save` too.

**The test.** More cases of `test_a_prune_spares_a_checkpoint_with_tables_that_are_yet_...`, and `test_and_if_the_table_was_dropped_...` in `tests/checkpoints/test_accepted_loss.py`.
