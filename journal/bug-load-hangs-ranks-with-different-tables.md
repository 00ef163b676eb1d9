# `load_state_dict()` hung ranks with different numbers of tables

## How it showed

A model-parallel job with two tables on one rank and three on the other never came back from it.

## The cause

Each table's load ran collectives of the whole group.

## The fix

A table that only one rank has is loaded with none. If ranks share different numbers of tables, loading a shared one raises.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_ranks_with_different_numbers_of_tables_load_their_states`.

**A corner, fixed later.** A rank that had a shared table in two modules, as with tied weights, came to two meetings for it, and hung if another rank had it in one. One call of `load_state_dict()` now gives a table the same rows only once.
The test is `test_ranks_load_a_table_that_they_use_in_different_numbers_of_modules` in `tests/pytorch/test_best_model.py`.
