# A fresh run trains on rows that TorchRec had trained and an earlier program had imported, with no warning

## Who found it

A model that tested TorchRec.

## How it showed

One program restores a checkpoint of plain TorchRec, as to evaluate it. The next one loads nothing, and is meant to start afresh. It starts from the trained rows, and changes them. A student that is sharded beside an imported teacher of the same class does so too, and a run whose `init_fn` has new pretrained vectors gets the old ones.

## The cause

`Rows._warn_of_trained_rows` (python/embank/torchrec/_rows.py) looks only at a moment's `updates`, which an import leaves at 0. `convert` compares the rows instead.

## The fix

`Rows` uses `convert`'s comparison of an existing table with what it would have made.

## What it cost

Under `if_exists="warn"`, an `init_fn` that cannot be traced runs for an existing table too.

## The test

`tests/pytorch/with_torchrec/test_first_rows.py`.
