# `warm_start` refused a collection that release 0.4 had saved

**Found by** a review of 0.5.

**How it showed.** It said that both sides lacked the table.

**Cause.** It paired a collection's tables by their features, which that release did not save.

**Fix.** It pairs them by name then. Under other names it says to save anew.

**Cost.** None.

**Test.** `test_a_collection_that_release_0_4_saved_is_forked_by_its_tables_names` in `tests/pytorch/test_uses.py`.
