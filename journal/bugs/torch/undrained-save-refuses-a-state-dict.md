# A save without a drain refused a state dict among its values

**Found by** a model that tested this release's fixes for regressions.

**How it showed.** On two hosts, `save(tables=False)` of a state that held `model.state_dict()` raised `WeightError`. So did `drain=False`. Both worked in 0.3.

**Cause.** The save copies such a value, and a copy now refuses to leave out the gradients that hosts hold.

**Fix.** A caller who turns the drain off has said that the save does without them, so its copies do not refuse.

**Cost.** None.

**Test.** `test_a_state_dict_among_the_values_needs_no_drain_on_several_hosts`, in `tests/pytorch/test_saving_the_dense_state_alone.py`.
