# A hold's age came from two clocks

A review of 0.5 found it.

## How it showed

It was only read. If the store's clock is ten minutes behind the pruning machine's, a reader's hold counts as expired at once.

## The cause

The store dates a hold, and the prune compared that with its own clock.

## The fix

The prune takes the time from the date of its own lock.

## What it cost

Nothing.

## The test

`test_a_hold_ages_by_the_stores_clock` in `tests/checkpoints/test_holds.py`.
