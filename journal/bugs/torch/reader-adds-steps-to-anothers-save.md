# An experiment on a frozen table made production skip its batches

**Found by** a model that tested this release's fixes for regressions.

**How it showed.** An experiment resumed from production's folder and took 500 steps with the table frozen. Production's restart then skipped them.

**Cause.** Whoever resumed from a save noted its steps without a gradient for that save, in its folder or on the shards.

**Fix.** A program that has resumed notes them only once one of the save's tables is its own, as by its first gradient. It then notes all so far, before that gradient is handed over.

**Cost.** Batches that a restart drops before its first gradient, and before it dies again, are not skipped. No row has seen them.

**Test.** `test_a_program_that_only_reads_the_saves_tables_adds_no_steps`, in `tests/pytorch/test_steps_ahead.py`.
