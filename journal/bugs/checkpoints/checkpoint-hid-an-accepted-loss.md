# A checkpoint saved an accepted loss as if nothing had happened

Found by an independent tester of the operator's tools.

**How it showed.** `embank checkpoint --keep 1` was waiting for a lost shard when the operator accepted the loss. It saved 760 of 1,000 rows, exited 0 and pruned the checkpoint that had them all.
The runbook's next step then restored the 760.

**The cause.** The checkpoint read the history only after it had waited for every primary, and so took the new one for that of its start. If it was waiting later than that, it guessed from any new table
that the history had changed through a restore, and started again.

**The fix.** The catalog records the latest history that began with a loss. A checkpoint reads that before any wait, and fails if it changes.
One that begins after the loss is sound, but it warns, and keeps the last checkpoint before the loss from being pruned for a day.

**What it cost.** One more call for each checkpoint, and a field at the end of the catalog, which is written only after a loss.

**The test.** `tests/checkpoints/test_accepted_loss.py`.
