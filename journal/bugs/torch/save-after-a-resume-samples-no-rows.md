# `"keep going"` refused the very rows of a save that came right after a resume

**How it showed.** Found by an independent tester of [the fix that caused it](keep-going-skips-other-ranks-tables.md). Two ranks had a table each, with large ids. They resumed and saved before any step.
After `Client.restore` of that checkpoint, `resume(tables="keep going")` raised `RowsMismatch` for rank 1's table.

**The cause.** A restored table is known again by a sample of rows that are in use. Only rank 0 took those ids over from the save, so the next save sampled no stored row of the other rank's table.

**The fix.** Every rank takes them over. It cost nothing.

**The test.** `test_and_also_if_the_save_came_right_after_a_resume` in `tests/pytorch/test_resuming_parts.py`.
