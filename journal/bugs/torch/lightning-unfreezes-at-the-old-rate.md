# Lightning's fine-tuning unfroze a table at its old rate

**How it showed.** Found by an independent tester of the clients. `unfreeze_and_add_param_group` was to give a table a tenth of the rate, and its rows trained at the whole.
Lightning only warned that it had skipped some parameters.

**The cause.** It skips parameters that the optimizer already has. A frozen table's anchor is in that table's group, so `add_param_group` was never called for it, and the check of rates saw nothing.

**The fix.** `Optimizer` wraps that function if Lightning is imported. Before it unfreezes anything, it raises `WeightError` unless the table's group has the rate that was asked for.
It does not set the rate, since the rows' rule may need quite another than the dense one. Leaving a frozen anchor out of its group was rejected: it would renumber the parameters of saved states,
and hide the table from clipping if it is unfrozen by hand.

**What it cost.** One more function of another package is wrapped.

**The test.** `test_lightning_unfreezes_a_table_only_at_the_rate_that_it_asks_for` in `tests/pytorch/test_frameworks.py`.
