# A prune took the rows of the save that a job had gone back to

## Who found it

A model that tested the operator's tools.

## How it showed

After a roll-back to an earlier save, a prune of its `tables_url` kept only the abandoned saves' rows. The next restart got `CheckpointNotFound`.

## The cause

The prune goes by notes at the `tables_url`, and the roll-back left its marks only in the save's own folder.

## The fix

The roll-back adds a note there too, `saved-ID-LATEST`. Those rows then last as long as the latest save's of that time.

## What it cost

One more checkpoint stays for a while. A prune in the instant between the restore's end and the note can still take it.

## The test

`tests/checkpoints/test_holds.py`, `test_a_prune_of_a_tables_url_keeps_the_save_that_a_job_went_back_to`.
