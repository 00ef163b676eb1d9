# A second, identical trial in the same processes gave other bits

## How it showed

Two trials with `convert(if_exists="replace")` on several hosts ended apart, and no unrepeatable event was counted.

## The cause

A new optimizer's job began at the step that the earlier one had reached, though its tables were gone. The step seeds the rounding.

## The fix

Each optimizer's job remembers which tables it had, by their ids. The next goes on counting only if some rank still has one of those tables.

## The test

`test_a_trial_on_replaced_tables_repeats_the_first` in `tests/pytorch/test_repeatable.py`.
