# A state dict kept without a copy mixed two models

## How it showed

`best = model.state_dict()`, loaded later, gave old rows beside the latest dense weights.

## The cause

The dense tensors of a state dict are the live ones, and the rows are a snapshot.

## The fix

Each tensor of rows that is handed out is remembered weakly, with a checksum. Loading raises `RowsMismatch` if that very tensor comes back
unwritten after this process has changed its table. Such a dictionary that goes to a file later cannot be told from a copy.

## What it cost

A CRC of the rows in `state_dict()`.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_a_state_that_was_not_copied_does_not_pair_old_rows_with_new_dense_weights`.
