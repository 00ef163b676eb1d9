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

**Another.** Ranks that had their shared tables in different orders each wrote each table, so the last to come to it won, and took the others' writes for a stranger's.
Now a rank leaves a table alone that an earlier rank has written in this call, and each takes part in the load of all its tables that a meeting writes.
The test is `test_the_first_ranks_rows_count_if_ranks_load_tables_in_other_orders`, in the same file.

**Ranks that share different numbers of tables** were refused. Now a rank that has no table left comes to the others' meetings at the end of its call, through a hook that the load puts on the model for that call.
A rank cannot know whether the others are loading at all. So before each such meeting the ranks hold a roll call in the process group's store, which gives all the same answer, and ends at the client's `timeout`.
After a no they raise, as they did before, until their next job. It costs two keys in the store for each meeting. Ranks that share equally many tables hold no roll call.
The tests are the three with `share_different_numbers_of_tables` in their names, in the same file.

**A rank that shares none** [has a file of its own](load-beside-a-rank-that-shares-nothing.md).
