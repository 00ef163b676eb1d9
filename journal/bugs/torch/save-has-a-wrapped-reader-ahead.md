# A save had a reader that was ahead, if a data set wrapped it

**Found by** a review of 0.5.

**How it showed.** The state held a reader, and `prefetch` was given a `DataLoader` over a data set around that reader. After a roll-back, the batches that had been read ahead were never trained on.

**Cause.** Only a loader's own data set and samplers counted as its sources, and a stateful loader was taken to have none.

**Fix.** When a loop begins, `prefetch` notes every stateful object that the loader can reach through attributes, containers, closures and the globals that the user's code names. `save` refuses those while it is ahead.
Refusing every stateful loader beside a stream would also have refused a loader of validation data.

**Cost.** Each loop begins with a walk of at most 20,000 objects. A reader beyond those, or behind another module's attribute, is still missed.

**Test.** `test_a_loader_that_prefetch_reads_through_something_else_is_not_saved_ahead` in `tests/pytorch/test_prefetch_position.py`.
