# A restore that rounded the rows kept their moment

## Who found it

A model that followed the leads about backups.

## How it showed

After `restore(storage="int16")`, other rows had the saved moment.

## The cause

A saved model loaded only onto an equal moment, so the restore brought that back.

## The fix

Rounding adds a constant to the moment, as each write adds its own amount. That can be undone, so a load knows the rounded form of its own rows with no stored state, also after a further checkpoint and restore.

## What it cost

A load that finds another moment asks once more. Rows that are rounded twice, by way of `f32`, need `accept_current_rows()`.

## The test

`tests/checkpoints/test_moments.py`, `test_a_restore_gives_another_moment_only_if_it_rounds`, and for the model `tests/pytorch/test_int16_weights.py`.
