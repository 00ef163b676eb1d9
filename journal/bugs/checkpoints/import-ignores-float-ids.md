# An import ignored ids that were float32

## Who found it

A model that tested stores and files as others make them.

## How it showed

The rows went to 0, 1, 2.

## The cause

Only integers and float64 counted as possible ids.

## The fix

Any floats with one value for each row count if they begin with whole numbers. Their values are read, since a layer's bias has the same shape.

## What it cost

One small read for each such tensor.

## The test

`tests/checkpoints/test_import_misses_nothing.py`, `test_ids_as_floats_demand_a_choice_and_a_bias_does_not`.
