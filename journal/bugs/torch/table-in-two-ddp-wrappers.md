# A table in two DDP wrappers let the ranks' weights part

**How it showed.** Found by a model that tested the PyTorch layer. The first tower never all-reduced, and step 2 raised an error about unused parameters.

**The cause.** A table has one signal for DDP, and the second wrapper replaced the first's.

**The fix.** A wrapper that has lost a signal raises in `forward`. Refusing at construction would also refuse a model that is only wrapped again.

**What it cost.** None.

**The test.** `test_a_table_in_two_wrappers` in `tests/pytorch/scenarios/test_graphs_and_hosts.py`.
