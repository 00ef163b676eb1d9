# After `rows.restore(folder, strict=False)`, a checkpoint loads over rows that were not restored at all

## Who found it

A model that tested TorchRec.

## How it showed

A new experiment has a `prefix` of its own, as the guide advises, and starts from an earlier one's checkpoint. `rows.restore` raises, and names `strict=False`. With that it restores nothing, since no table has its name in the save. `dcp.load` then gives the model entries that name the saved, trained rows. The tables are fresh, yet no lookup raises, and trained dense weights go on with untrained rows.

## The cause

`go_on_from` (python/embank/torch/saves/_table_checkpoint.py) gives every table of the model the moments of all tables of the save, so `has_resumed` in `Entries.check` (python/embank/torchrec/_entries.py) passes.

## The fix

A resume vouches only for the tables that its save has.

## What it cost

Nothing.

## The test

`tests/pytorch/with_torchrec/test_matching_rows.py`.
