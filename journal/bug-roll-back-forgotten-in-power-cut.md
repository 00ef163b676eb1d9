# After a roll-back and a power cut, `resume` refused the job's own rows

## How it showed

A job rolled back, trained and lost power. `resume(tables="keep going")` then raised `RowsMismatch`.

## The cause

`restored.json`, which has the restored tables' ids, was never synced.

## The fix

It is replaced and synced like `dense.pt`.

## The test

In `tests/pytorch/test_save.py`, `test_a_roll_back_is_remembered_through_a_power_cut`.
