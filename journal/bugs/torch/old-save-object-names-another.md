# An old `Save` resumed a later save with its number

**Found by** a model that tested saves.

**How it showed.** After a roll-back had removed a dense save, `resume` of its `Save` object loaded the next save in silence.

**Cause.** The number was used again, and `resume` went by that alone.

**Fix.** It compares the time of creation too, and raises `FileMissing`.

**Cost.** None.

**Test.** `test_a_save_that_has_gone_is_not_taken_for_the_next_with_its_number`, in `tests/pytorch/test_whose_saves.py`.
