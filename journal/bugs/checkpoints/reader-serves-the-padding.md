# A reader served a random row for `padding_idx`

## Who found it

A model that reproduced the known issues.

## How it showed

The model gave zeros for that id, and a reader its initial value.

## The cause

The modules mask the id, and no version recorded it.

## The fix

A manifest names each table's padding, if all of the table's modules give zeros for it. Readers do the same, version by version.

## What it cost

One optional field, which older readers ignore. Exports and saves hold a table's rows and know no module, so their readers still give the row.

## The test

`tests/pytorch/test_publish.py`, `test_a_reader_pads_as_the_model_does`.
