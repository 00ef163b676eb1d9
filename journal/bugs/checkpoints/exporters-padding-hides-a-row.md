# An exporter's own padding hid a row that another job trains

## Who found it

A model that tested the fixes of serving and imports.

## How it showed

Readers gave zeros for it, also after a drop and an import.

## The cause

Any module in the writer's process counted.

## The fix

It hides a stored row only in a save of the model, or if the table's trainers pad with that id too. Modules of dropped tables do not count.

## What it cost

Nothing.

## The test

`tests/pytorch/test_publish.py`, `test_a_reader_of_other_files_pads_as_the_model_does`.
