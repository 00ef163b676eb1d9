# A reader of an export or a save served a row for `padding_idx`

## Who found it

A model that tested the same fix for versions.

## How it showed

The model gave zeros for that id, and the reader its initial value.

## The cause

Only `publish` wrote a module's padding down, and `embank export` runs where there is no module.

## The fix

Every export, checkpoint and version names a padding for each table. It is that of the writer's own modules, if it has any for the table.
Otherwise it comes from the catalog, where an `Optimizer` puts the paddings of the tables that it trains.

The catalog's padding yields to a stored row. Another job may train that id, and zeros would then be a wrong answer.
Keeping the padding in the client alone would have passed the test case, and missed `embank export --follow`.

## What it cost

An optional field in the catalog and in each manifest, and one call. The first optimizer of a padded table waits up to 3 s for the map's store.
An export by another program still gives the row of a padding that has one, as after an import. So does PyTorch's own `Embedding`.

## The test

`tests/pytorch/test_publish.py`, `test_a_reader_of_other_files_pads_as_the_model_does` and the next.
