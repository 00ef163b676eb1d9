# A new table took readers down

## Who found it

A model that tested serving.

## How it showed

A reader that used over half of its memory served nothing until it had loaded the model again.

## The cause

It kept its tables only if all of them were unchanged.

## The fix

Versions share each table whose name and shape stay.

## What it cost

Nothing. Such a version is still written and read whole.

## The test

`tests/serving/test_staying_up.py`, `test_a_new_table_takes_only_its_own_memory`.
