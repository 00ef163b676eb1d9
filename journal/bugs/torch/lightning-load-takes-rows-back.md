# `load_from_checkpoint` rolled the live table back

**Found by** a model that tested the known issues.

**How it showed.** With the guide's Lightning hooks, an evaluator took the rows from step 10 to step 6.

**Cause.** Lightning calls one hook for every load, and `restore_tables` took the save's tables for the caller's own.

**Fix.** A `LightningModule` that is not being fitted owns only what this program has trained.

**Cost.** Such a load needs `trains` to roll back on purpose.

**Test.** `test_under_lightning_only_a_fit_or_the_program_that_has_trained_rolls_the_rows_back`, in `tests/pytorch/test_whose_steps.py`.
