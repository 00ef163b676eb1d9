# Clipping inside `Join` aborted a rank

## How it showed

With uneven data, a rank died of SIGABRT in gloo. Under `synchronous=False` clipping hung.

## The cause

A rank that had run out of data did not take part in the norm's collective, which so met another. `Join`'s hook cannot shadow it,
since a loop that accumulates clips only after some batches.

## The fix

Under `Join` the norm goes through a gloo group of its own, and is announced in the store. A thread on each rank that has run out
looks there, and takes part with no rows. Ranks that never meet clip their own gradient.

## What it cost

Up to 10 ms for each norm once a rank has run out, and one more process group if a job clips under `Join`.

## The test

`clip_with_uneven_data_and_afterwards` and `clip_ranks_that_never_meet` in `tests/pytorch/test_under_ddp.py`.
