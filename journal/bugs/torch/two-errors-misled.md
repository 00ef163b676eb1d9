# Two errors misled

**Found by** a review of 0.5.

**How it showed.** A penalty on a table on two ranks got advice only about clipping. A `RowsMismatch` described the wanted rows and the found ones in the same words.

**Cause.** One message served every use of a whole gradient. And two states that both lack undrained steps have one description.

**Fix.** The first also names weight decay. The second says that the rows cannot be shown to be the wanted ones.

**Cost.** None.

**Test.** `test_an_error_does_not_describe_the_wanted_rows_and_the_found_ones_alike` in `tests/pytorch/test_undrained_state_dicts.py`, and the advice in `tests/pytorch/test_weight.py`.
