# In a sweep with `if_exists="replace"`, the second trial's first batch raises `UpdatesLost`

## Who found it

A model that tested TorchRec.

## How it showed

Each trial makes new `Rows` and a new model, as the guide says for each experiment, and trains it. The replace drops the tables while the host's cache still has the first trial's updates. On one rank the trials run, and closing the client raises instead.

## The cause

`Maker.make` (python/embank/torchrec/_creating.py) replaces tables without the flush that `convert` has for this reason (`_flush_existing` in python/embank/torch/modules/_convert.py).

## The fix

`Rows` and `convert` take tables over by one function, which flushes before a replacement.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_first_rows.py`.
