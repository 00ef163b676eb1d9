# A version took an earlier model's bound on ids

**Found by** a review of 0.5.

**How it showed.** After a restart with `unbounded=True`, a version gave row 0 for ids that the model gave rows of their own.

**Cause.** A model with no special ids could not say so, and the catalog's were taken.

**Fix.** A model names both for each table, even if they are none. Its saves likewise have its own bound.

**Cost.** None.

**Test.** `test_a_version_and_a_save_have_no_special_ids_of_an_earlier_model` in `tests/pytorch/test_uses.py`.
