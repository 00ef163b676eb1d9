# A run that loads only its dense weights trains on an earlier experiment's rows, without the warning

## Who found it

A model that tested TorchRec.

## How it showed

It uses the usual way to load part of a model: `model.load_state_dict(model.state_dict() | pretrained)`. No rows are loaded, and under TorchRec its tables would be fresh. `if_exists="warn"` says nothing.

## The cause

`Entries.load` (python/embank/torchrec/_entries.py) sets `was_loaded` even for the model's own live entry, which names no saved rows.

## The fix

A load accounts for each table by itself, and not if the entry is the model's own.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_first_rows.py`.
