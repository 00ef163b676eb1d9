# An import joined a model's different tables

## Who found it

A model that tested stores and files as others make them.

## How it showed

A Hugging Face folder's `users` and `items` became one table, on the error's own advice.

## The cause

The names of the chosen matrices were not compared, and the model's index was ignored.

## The fix

Parts must give their matrices one name. With `--tensor`, the index says which file to read.

## What it cost

Parts that name their matrices differently must be added one by one.

## The test

`tests/checkpoints/test_import_misses_nothing.py`, `test_a_models_shards_are_not_joined_and_its_index_finds_the_tensor`.
