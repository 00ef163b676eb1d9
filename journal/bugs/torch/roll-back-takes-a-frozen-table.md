# A roll-back took a table that its program had trained and then frozen

**Found by** a model that tested the fixes of whose rows a job may destroy.

**How it showed.** Another job's later steps were wiped.

**Cause.** Training in this process counted as ownership for good.

**Fix.** It counts only while the table is not frozen, as after a restart.

**Cost.** None.

**Test.** `test_a_table_that_this_very_program_has_trained_and_frozen_is_no_longer_its_own`, in `tests/pytorch/test_whose_tables.py`.
