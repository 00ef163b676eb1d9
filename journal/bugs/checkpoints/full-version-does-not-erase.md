# The guide's way to erase a row left it at the URL

## Who found it

A model that tested serving.

## How it showed

After `full=True` the row stayed for nine more versions.

## The cause

The guide left out `keep=1`. `full=True` also replaces damaged files, so it must not override `keep`.

## The fix

The guide gives both.

## What it cost

Nothing.

## The test

`tests/serving/test_versions.py`, `test_the_guides_way_to_erase_a_row_does`.
