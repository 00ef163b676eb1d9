# Under a new prefix, `strict=False` gave dense weights without their rows

## How it showed

`resume` advised `strict=False`, and then returned in silence, having used none of the save's tables.

## The cause

Tables go by their names, so a renamed table looked like one that was lost and one that was gained.

## The fix

The first error now says how to restore rows under another name. With `strict=False`, `resume` warns if a weight's key is in the save with other tables only, unless its rows continue theirs. It does not raise, because replacing a table on purpose is documented and looks the same.

## The test

In `tests/pytorch/test_changing_tables.py`, `test_a_model_under_a_new_prefix_is_told_how_to_get_the_saved_rows`.
