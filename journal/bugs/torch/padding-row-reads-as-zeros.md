# A padding row that was not zero read as zeros

## How it showed

It did so after a restart or a resume, and for the batches that were prefetched when it was loaded.

## The cause

Whether the row is zero was decided from the weight of the module that was converted, and not from the table.

## The fix

It is read from the table: in `convert`, around a load, after a resume, and when an optimizer is made. A change drops the prefetched calls.
A row that a tied module trains is always looked up. Always looking it up everywhere would be simpler, but a row of zeros that was never
stored, or has expired, would then read as the table's `init`.

## What it cost

A read of one row at each of those points.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_a_padding_row_that_is_not_zero_outlives_the_program` and the two after it.
