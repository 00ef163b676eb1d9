# A static graph crashed on a table outside the loss

## How it showed

DDP raised "Your training graph has changed" in the second step.

## The cause

From that step on, tables that are fetched together share an autograd node, through which a pass reaches the unused table's signal too.

## The fix

Under `static_graph=True` they are still fetched together, but each has its own node. What that costs with many tables was not measured.

## The test

In `tests/pytorch/test_under_ddp.py`, `look_a_table_up_outside_the_loss_of_a_static_graph`.
