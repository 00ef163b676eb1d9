# A second `update` in a step forgot a batch's counts

**How it showed.** Under `min_count=3`, an id that a `Batch` had three times got no row if its table had another update in the same step.

**The cause.** The step's updates were merged into a new batch of each `Batch`'s distinct ids, in which each occurred once.

**The fix.** The merged batch adds up the counts. Gradients are summed in the same order as before.

**The cost.** Leases follow from the same counts, so a job of several hosts that gives one table several `Batch`es in a step gets other bits than before. Logs and checkpoints mean what they did.

**The test.** `test_a_second_update_in_a_step_keeps_the_counts_of_each_batch` in `tests/jobs/test_accounting.py`.
