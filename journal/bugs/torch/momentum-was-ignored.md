# A momentum on a table's group was ignored

**How it showed.** Listed by a model that read the documents for known bugs. Under `OneCycleLR`, rows with SGD trained without the momentum that PyTorch's would have.

**The cause.** A change raised only for Adam under `step_all_rows`.

**The fix.** It raises before the step for any table with SGD or Adam. PyTorch's Adagrad ignores the setting too. A value from a loaded state is accepted, so earlier saves resume.

**What it cost.** `OneCycleLR` and `CyclicLR` need `cycle_momentum=False` with such tables.

**The test.** `test_momentum_is_refused_where_pytorchs_rule_would_use_it` in `tests/pytorch/scenarios/test_refused_steps.py`.
