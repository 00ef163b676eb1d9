# An `init_fn` that does not write the whole table leaves all the other rows at zero, with no error

## Who found it

A model that tested TorchRec.

## How it showed

TorchRec fills a table uniformly between `weight_init_min` and `weight_init_max`, and then calls `init_fn` on it. So a function that copies pretrained vectors into the first rows leaves the others random. With `Rows` they are all zero. The same goes for one that zeroes a padding row or scales the table: every row is then zero, and two towers that meet in a dot product never get a gradient.

## The cause

`Maker.make` (python/embank/torchrec/_creating.py) runs `init_fn` on `torch.zeros`.

## The fix

`init_fn` runs on rows that are uniform between the config's limits.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_first_rows.py`.
