# A table that `dense=` held and another optimizer trained never moved

**How it showed.** Found by a model that tested the PyTorch layer. Each optimizer was stepped and cleared in turn.

**The cause.** Only a separate dense step set gradients aside for the rows' optimizers.

**The fix.** Both kinds of step take one path, `step_of_the_rows`. A held table that nobody trains now raises in both.

**What it cost.** None.

**The test.** `test_a_wrapped_optimizer_also_holds_anothers_table` in `tests/pytorch/scenarios/test_skipped_and_shared.py`.
