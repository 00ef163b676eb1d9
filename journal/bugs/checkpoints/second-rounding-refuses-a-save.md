# A save did not resume after a second rounding

## Who found it

A model that tested the latest fixes.

## How it showed

After restores to `int16`, `f32` and `int16` with no training, `resume` raised `RowsMismatch`.

## The cause

Each rounding moves the moment, and only the last was undone.

## The fix

A moment knows those before its last eight roundings.

## What it cost

A ninth rounding with no training between is still refused.

## The test

`tests/checkpoints/test_moments.py`, `test_a_restore_gives_another_moment_only_if_it_rounds`.
