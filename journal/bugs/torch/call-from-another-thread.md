# A call from another thread dropped the rows' gradient

## How it showed

A thread that called the model during a backward pass, without `no_grad`, left that step without the rows' gradient.

## The cause

A lookup took any unfinished pass for one that had failed.

## The fix

Lookups no longer clean up. A pass keeps its gradients, and adds them under a lock at its end.

## The test

The two habits with threads in `tests/twin/habits.py`.
