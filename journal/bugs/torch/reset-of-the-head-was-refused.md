# Resetting the head's state in a separate dense optimizer was refused

**Found by** a model that tested the latest fixes. It was a regression of [this fix](separate-clearing-was-missed.md).

**How it showed.** After `del dense.state[p]` or `dense.state[p] = {}` for all dense weights, the next step raised `RowsMismatch`. In PyTorch and in 0.3 the rows go on with their state.

**Cause.** The table's own entry is an empty dictionary, so a state that had only that left passed for emptied.

**Fix.** A state is not emptied while a table's entry is the very one that the last step or load left. Replacing that one too is still refused.

**Cost.** Calling `clear()` on every entry, the table's too, cannot be told from doing so for the head alone. The rows keep their state then, as in 0.3. That is among the known issues.

A model that tested this fix found that one table's entry hid the dropping of another's. All must now have stayed: `test_another_tables_entry_does_not_hide_...` failed before. Dropping a table's entry alone is a known issue, for which no fix was built.

**Test.** The sequences with `drop_head` and `blank_head` of `test_nor_does_it_after_a_load_a_save_or_a_step_without_rows` in `tests/pytorch/test_new_optimizers.py`, seen failing without the fix.

Another found that a frozen table's dropped entry then counted against the others. It no longer does: `test_a_frozen_tables_dropped_entry_...` failed before. Nobody has tried that last change.
