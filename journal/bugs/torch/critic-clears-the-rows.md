# Clearing a critic dropped the rows' gradient

**How it showed.** Found by a model that tested this round's fixes. A loop that began with `model.zero_grad()`, and cleared its critic between two passes, never trained its rows.

**The cause.** Only the optimizer's `zero_grad()` told that the loop clears the rows itself.

**The fix.** A module's does too, for the tables in it. `nn.Module.zero_grad` is wrapped, since it does not touch a weight that has no gradient yet.

**What it cost.** That call walks the parameters twice. A loop that clears the rows only after each step has told nothing in its first.

**The test.** `test_a_loop_that_clears_the_model_and_then_only_its_critic` in `tests/pytorch/scenarios/test_skipped_and_shared.py`.
