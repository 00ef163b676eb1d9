# The example turned scaled counts into 0

## How it showed

It trained on a Parquet file of standardised counts, and cut all those below the mean off at 0.

## The cause

Only text had to hold whole numbers.

## The fix

Every format must.

## The test

In `tests/pytorch/test_clicks.py`, `test_a_malformed_line_is_named`.
