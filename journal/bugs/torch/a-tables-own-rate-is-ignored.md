# A table's own rate in the dense optimizer was ignored

## How it showed

The rows trained at 100 times the rate that was asked for, if any scheduler existed, or if their group's rate was the optimizer's
default.

## The cause

Any scheduler counted as the user's having set the table's rate, and a group counted as singled out only by a rate other than the
default.

## The fix

A group of nothing but stand-ins is singled out too. Only a change of the rate that the table's schedule starts from excuses a
difference.

## The test

`test_a_tables_own_rate_raises_until_the_rows_have_it` in `tests/pytorch/test_settings.py`.
