# After a `dcp.load` without `rows.restore`, `embank.torch.publish` serves old dense weights with newer rows

## Who found it

A model that tested TorchRec.

## How it showed

A job saves a checkpoint and trains on. A second program builds the model, loads that checkpoint and publishes it, so it makes no lookup. A lookup, `rows.save` and `rows.exporting` would all raise `RowsMismatch`. The version is published in silence: it has the checkpoint's dense weights and small tables, and the rows of whichever step the cluster is at.

## The cause

Only `Rows` calls `Entries.check`. `Entries.give` (python/embank/torchrec/_entries.py) hands the banks to `embank.torch` without it.

## The fix

Every cut of the tables, for a save or a version, first checks the loaded entries.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_matching_rows.py`.
