# A roll-back wiped another program's import

**Found by** a model that tested the fixes of whose rows a job may destroy.

**How it showed.** A frozen table that had been imported anew went back to the save's rows.

**Cause.** A table counted as blank if `convert` had made one of that name here.

**Fix.** It must be the very table, made since the program's last save.

**Cost.** None.

**Test.** `test_nor_is_an_import_in_the_place_of_a_table_that_it_has_made`, in `tests/pytorch/test_whose_tables.py`.
