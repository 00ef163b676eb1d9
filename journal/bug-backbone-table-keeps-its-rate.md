# Under `BackboneFinetuning` a table keeps its first rate

**How it showed.** Found by an independent tester of the PyTorch layer. The callback doubled the backbone's rate each epoch, but the rows moved 0.23 times as far as in PyTorch, with no error.

**The cause.** Rates are compared [only at the unfreezing](bug-lightning-unfreezes-at-the-old-rate.md). The callback then sets that of the last group, and the table has a group of its own.

**Still open.** No fix was tried, for lack of time. `step()` could raise once the table's rate parts from that of the group that was added with it.

**The test.** `test_a_table_follows_the_rate_of_the_backbone_that_it_was_unfrozen_with` in `tests/pytorch/test_frameworks.py` is expected to fail.
