# Two DDP wrappers that could share a table were refused

**How it showed.** Found by a model that tested this round's fixes. Two towers with `find_unused_parameters=True` raised, though they had trained exactly.

**The cause.** Every wrapper that had lost its signal raised, but such a one does not wait for it.

**The fix.** Only a wrapper that waits for all its parameters raises.

**What it cost.** As before, only the last wrapper tells the other ranks of a NaN that is in one rank's shared rows alone.

**The test.** `test_a_table_in_two_wrappers_that_find_unused_parameters` in `tests/pytorch/scenarios/test_graphs_and_hosts.py`.
