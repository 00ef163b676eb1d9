# `revert` asked for terabytes

## How it showed

`torch.export` advised `revert`, which died in NumPy on a large table.

## The cause

Nothing checked the size first.

## The fix

`revert` compares it with the machine's memory, and names the table and a way that works. So does the advice. A container's lower limit is not seen.

## The test

In `tests/pytorch/test_weight.py`, `test_a_table_that_is_too_large_for_memory_is_not_reverted`.
