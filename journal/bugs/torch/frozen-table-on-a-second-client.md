# A frozen table on a second client was refused

## How it showed

`Optimizer` raised `ValueError` for a model with a trained table, and a frozen one on another cluster. That used to work. It raises before any harm is done.
Found by an independent tester of the fixes to weights and gradients.

## The cause

[The refusal of several clients](step-on-two-clients-is-half-taken.md) counted every table, though nothing is pushed to a frozen one.

## The fix

Only trained tables count. `step()` asks again, before it pushes anything, so one that is unfrozen later is refused then. `drain` and `flush` cover every client, since the trained one may have changed.
In a process group all tables must still be of one client, as they always had to.

## The test

`test_a_frozen_table_may_be_on_another_client` in `tests/pytorch/test_one_optimizer.py`.
