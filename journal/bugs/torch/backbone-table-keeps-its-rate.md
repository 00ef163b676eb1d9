# Under `BackboneFinetuning` a table kept its first rate

**How it showed.** Found by an independent tester of the PyTorch layer. The callback doubled the backbone's rate each epoch, but the rows moved 0.23 times as far as in PyTorch, with no error.

**The cause.** Rates are compared [only at the unfreezing](lightning-unfreezes-at-the-old-rate.md). The callback then sets that of the last group, and the table has a group of its own.

**The fix.** The added group names the tables that PyTorch would have put in it, so a saved state has that too. At each step such a table takes the group's new rate, unless it has been given its own.
If both were changed and differ, other than [by a scheduler](unfrozen-table-and-a-scheduler.md), nobody can tell which was meant, and `step()` raises before it moves anything.
A backbone of tables alone gets an empty group, since the callback would set the rate of whichever is last. Without a dense optimizer there can be none, and the unfreezing raises unless the table's own group is last.

**The tests.** `test_a_table_follows_the_rate_of_the_backbone_that_it_was_unfrozen_with` and the two after it, in `tests/pytorch/test_frameworks.py`.
