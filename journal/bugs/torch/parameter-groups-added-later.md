# Parameter groups that were added later went wrong

## How it showed

`param_groups[-1]` was a table's and not the new group. One that was added to `dense` itself was never cleared.

## The cause

The list was copied once, with the tables' groups last.

## The fix

`param_groups` follows the dense optimizer's list (`_groups.py`), and later groups come after the tables'. Loading a state
restores its order, by which schedulers go.

## The test

The tests of groups in `tests/pytorch/test_settings.py`.
