# Two models of one class, each with new `Rows` on one client, train the same rows with no error or warning

## Who found it

A model that tested TorchRec.

## How it showed

They are the members of an ensemble, or two towers, or a student and its teacher. Under TorchRec each has its own tables. `Rows` itself says "Make new ones for each that you shard", and the script does that, without a `prefix`. Neither table is trained when the first batch comes, so `if_exists="warn"` is silent.

## The cause

`Maker.make` (python/embank/torchrec/_creating.py) opens a table that another live model of this client has. It has nothing like `_earlier_users` (python/embank/torch/modules/_convert.py).

## The fix

`Rows` and `convert` take tables over by one function, after which the earlier model raises.

## What it cost

Two models that are meant to share rows need `accept_current_rows()`.

## The test

`tests/pytorch/with_torchrec/test_first_rows.py`.
