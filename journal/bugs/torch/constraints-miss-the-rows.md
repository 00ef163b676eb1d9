# Constraints and hinge penalties over `parameters()` missed the rows

## How it showed

`clamp_(min=0)`, pruning by magnitude and a penalty on negative values neither reached the rows nor raised.

## The cause

embank sees such code by what it does to the stand-in, and all of these leave the number 4 alone.

## The fix

Each row of the stand-in holds 64, -64, 2^-10, -2^-10 and 0, and every value and gradient is checked. A bound of 64 or more may
still go unseen.

## What it cost

A norm over `parameters()` for a log, which never counted the rows, now counts larger numbers in their place.

## The test

`constrain_every_parameter` and `penalise_negative_parameters` in `tests/twin/habits.py`, and `tests/pytorch/test_anchor.py`.
