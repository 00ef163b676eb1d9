# Backups pruned the rows of a framework's latest save

A tester found it.

## How it showed

A Lightning job's `save_tables` and a timer's `checkpoint --keep 5` shared a URL. After five backups the job could not resume.

## The cause

`save_tables` left no note, so any later checkpoint of the whole cluster superseded it.

## The fix

It leaves `saved-tables-N`. A prune keeps the latest `keep` of those, and each table's latest. Release 0.5's have no note, so save once after the upgrade.

## What it cost

Those checkpoints stay after the job has ended, until somebody deletes their notes.

## The test

`test_backups_push_out_no_frameworks_save` in `tests/checkpoints/test_namespaces.py`.
