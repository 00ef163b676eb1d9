# An import took the older of two exports in a folder

## Who found it

A model that tested backups and restores.

## How it showed

`export` wrote beside an older `export --state`, and `import` gave the older rows.

## The cause

Each kind looked only for its own files.

## The fix

Each refuses a folder that has the other kind, and an import refuses one that has both.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_import_misses_nothing.py`, `test_two_kinds_of_export_never_share_a_folder`.
