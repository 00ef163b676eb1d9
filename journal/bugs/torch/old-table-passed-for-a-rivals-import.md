# A table that was to be replaced passed for a rival's import

**Found by** a review of 0.5.

**How it showed.** Under `if_exists="replace"`, a worker whose import another had cancelled went on at once, with the old rows.

**Cause.** It waited for a table of that name to exist, and the old one did.

**Fix.** It waits for a table with another id, and imports again if none comes.

**Cost.** None.

**Test.** `test_a_table_that_is_to_be_replaced_is_not_taken_for_a_rivals_import` in `tests/pytorch/test_errors_before_a_restore.py`.
