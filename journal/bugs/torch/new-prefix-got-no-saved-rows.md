# Under a new prefix, `strict=False` gave dense weights without their rows

## How it showed

`resume` advised `strict=False`, and then returned in silence, having used none of the save's tables.

## The cause

Tables go by their names, so a renamed table looked like one that was lost and one that was gained.

## The fix

The first error now says how to restore rows under another name. With `strict=False`, `resume` raises before it changes the cluster if a table has the place of a saved one that the model has lost, unless its rows continue that one's.
A place is a weight's key, and in a collection also a feature, which saves now note. Replacing a table on purpose looks the same, so the caller names it in `new_tables`. Merely gaining or losing tables needs nothing.

The first fix only warned, which left the wrong answer in place, and it missed a collection with some of its tables renamed. `accept_current_rows()` would have needed no new argument, but it also turns off the checks of all other tables.

## The test

In `tests/pytorch/test_changing_tables.py`, `test_a_model_under_a_new_prefix_is_told_how_to_get_the_saved_rows` and the two after it.
