# `state_dict()` and `revert` dropped ids beyond `num_embeddings`

## How it showed

A small converted table was trained on hashed ids. Its state dict loaded without a word, and put nothing back.

## The cause

Both read only the ids from 0 to `num_embeddings`.

## The fix

They compare the rows found there with the shards' count of all rows, which also sees other ranks and earlier runs. A table with more counts
as a large one: its state dict has a fingerprint, which loads only beside the same rows. A plain weight is not loaded into such a table,
unless `restore_tables` has just brought back those very rows. `revert` raises. `state_dict()` itself cannot raise, since Lightning calls it
before the hook that saves the tables. `get_state_dict` keeps the key `weight`, because a distributed checkpoint
loads only into the keys and shapes that it has. At first that held the rows below `num_embeddings`, and loaded on a new cluster without
`restore_tables` and without a word. Now it holds a hash of the table, spelled in NaN and infinity, which loads only beside the same rows.

A hook on the converted model asks every table first, so that nothing has been loaded when one of them refuses.

## What it cost

A call to every shard for each small table in `state_dict()` and `load_state_dict()`. An earlier state dict of such a table is refused, as
it lacks rows.
A load reads each small table twice. A distributed checkpoint of such a table gives a plain model no finite weight.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_a_state_dict_does_not_pass_for_whole_if_the_table_has_ids_beyond_its_size` and the three after it.
For `get_state_dict`, `test_a_distributed_state_does_not_pass_for_whole_either`.
