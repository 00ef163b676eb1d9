# `load_state_dict()` hung ranks with different numbers of tables

## How it showed

A model-parallel job with two tables on one rank and three on the other never came back from it.

## The cause

Each table's load ran collectives of the whole group.

## The fix

A table that only one rank has is loaded with none. If ranks share different numbers of tables, loading a shared one raises.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_ranks_with_different_numbers_of_tables_load_their_states`.
