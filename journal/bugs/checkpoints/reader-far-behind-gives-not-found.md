# A reader far behind gave `NOT_FOUND`

## Who found it

A model that tested serving.

## How it showed

Scorers fetched the same dense weights again and again, and never tried the other set.

## The cause

A peer's `NOT_FOUND` was passed on, whatever it meant.

## The fix

It is passed on only if the set offers a later version. Otherwise the call waits, and gets `UNAVAILABLE`.

## What it cost

Nothing.

## The test

`tests/serving/test_staying_up.py`, `test_a_part_that_is_far_behind_is_unavailable`.
