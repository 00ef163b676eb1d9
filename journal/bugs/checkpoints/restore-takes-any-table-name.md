# A restore took any table name from a checkpoint

## How it showed

An edited manifest made a table called `../x`, or one with a terminal's control codes.

## The cause

Names were checked when a table was opened or imported, but not when a manifest was read.

## The fix

A manifest with such a name, or with one name or id twice, counts as damaged. So `checkpoints list` does not print it either.

## The test

`test_a_restore_refuses_a_name_that_no_table_may_have` in `tests/checkpoints/test_tables_restored.py`.
