# A Lightning evaluator rolled back through an inner model

**Found by** a model that tested the fixes of whose rows a job may destroy.

**How it showed.** With `restore_tables(self.model, ...)`, `load_from_checkpoint` took the live rows back.

**Cause.** Only the given module was asked whether it was being fitted.

**Fix.** The calling hook's module is asked too.

**Cost.** None.

**Test.** The Lightning test in `tests/pytorch/test_whose_steps.py`.
