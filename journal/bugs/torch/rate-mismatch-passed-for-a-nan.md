# A rate that differed between a host's ranks passed for a NaN

**How it showed.** A lead of a model that tested the PyTorch layer. The later rank got `ValueError`. A loop that skips NaNs then dropped that rank's gradients and its dense step, in silence.

**The cause.** Both had one class of error, though only a NaN is raised on all ranks.

**The fix.** The optimizer raises `WeightError` for it.

**What it cost.** A program that catches that mismatch must catch the new class.

**The test.** `test_another_ranks_rate_is_not_taken_for_a_nan` in `tests/pytorch/scenarios/test_refused_steps.py`.
