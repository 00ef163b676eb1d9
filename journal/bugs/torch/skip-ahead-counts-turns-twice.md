# In windows, `"skip ahead"` skipped unseen batches if tables took turns

**Found by** a review of 0.5.

**How it showed.** After 600 steps, `steps_ahead` was about 850.

**Cause.** A window counted all its steps for each table, and the file of gaps added those that each had missed.

**Fix.** The count is the position, and no table's own. [The design](../../design/positions.md) has the rule and its cost.

**Test.** `test_a_table_that_few_steps_use_has_the_position_of_all` in `tests/pytorch/test_skipping_ahead.py`, and the exact counts in `test_steps_ahead.py`.
