# A dense save in the background waited for an earlier one's rows

**Found by** a model that tested saves.

**How it showed.** `save(tables=False, wait=False)` held training for a whole upload of 12 s.

**Cause.** A process had room for one background save in each folder.

**Fix.** It has room for one of each kind.

**Cost.** None.

**Test.** `test_a_dense_save_in_the_background_does_not_wait_for_an_earlier_ones_rows`, in `tests/pytorch/test_whose_saves.py`.
