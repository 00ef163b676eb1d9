# `convert` kept other rows without its warning

## How it showed

Fifty refreshed vectors of a frozen table were ignored, with no warning.

## The cause

It compared 256 rows.

## The fix

It compares all of them, in pieces.

## What it cost

Converting to a table that exists and was never trained reads it whole, unless `if_exists` is given.

## The test

In `tests/pytorch/test_convert.py`, `test_a_table_that_differs_in_any_one_row_brings_the_warning`.
