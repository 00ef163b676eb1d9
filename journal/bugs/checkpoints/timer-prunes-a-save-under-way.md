# A timer pruned the rows of a save that then succeeded

A tester found it.

## How it showed

`checkpoint --keep 1` ran at a job's `tables_url` while a save uploaded its dense state. The save returned and deleted the one before, and nothing was left to resume.

## The cause

Between its checkpoint and its manifest, a save had neither the lock nor a note.

## The fix

A job's checkpoint gets the file `saving-N` under the lock, and the save removes that when it is in force. A prune spares such a checkpoint for a day, and until later saves of its tables have finished. A hold would have kept a folder from clearing its own killed saves.

## What it cost

A save that fails keeps its checkpoint at a `tables_url` for at least a day.

## The test

`test_a_timer_spares_the_rows_of_a_save_that_is_under_way` in `tests/checkpoints/test_namespaces.py`.
