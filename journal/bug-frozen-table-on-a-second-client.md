# A frozen table on a second client is refused

This is open.

## How it showed

`Optimizer` raised `ValueError` for a model with a trained table, and a frozen one on another cluster. That used to work. It raises before any harm is done.
Found by an independent tester of the fixes to weights and gradients.

## The cause

[The refusal of several clients](bug-step-on-two-clients-is-half-taken.md) counts every table, though nothing is pushed to a frozen one.

## What may fix it

No fix was tried. It could count only trained tables, if `step()` raises for one that is unfrozen later, and flushes and jobs leave the others out.

## The test

`test_a_frozen_table_may_be_on_another_client` in `tests/pytorch/test_one_optimizer.py` is expected to fail.
