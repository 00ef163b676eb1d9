# A roll-back left an expired frozen table empty

**Found by** a model that tested retention.

**How it showed.** `resume` succeeded, and all 1,000 outputs differed from the saved ones.

**Cause.** Equal moments were taken for equal rows, but expiry makes no new moment.

**Fix.** The numbers of rows are compared too, and `resume` asks for `trains` if some are gone.

**Cost.** None.

**Test.** `test_a_frozen_table_that_has_lost_rows_does_not_pass_for_the_saved_one`, in `tests/pytorch/test_whose_tables.py`.
