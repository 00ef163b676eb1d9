# An operation in place lost a gradient's date

**Found by** a model that tested this release's fixes.

**How it showed.** A gradient went into a running mean by `lerp_`, and its row expired unreported before that mean was stepped.

**Cause.** Of the operations in place, only sums took their operands' dates.

**Fix.** All do.

**Test.** The `lerp_` case of `test_a_copy_of_a_gradient_keeps_its_date_over_further_passes_and_steps`, in `tests/pytorch/test_expiry_before_a_step.py`.
