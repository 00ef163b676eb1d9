# An import finished without a rank's receipt

## Who found it

A model that tested backups and restores.

## How it showed

That rank had not flushed, and part of the table replaced the live one.

## The cause

Only the shards' count was compared with the receipts, and the rows were still in the rank's memory.

## The fix

The first `add` after each flush sends a block at once, so the count tells. Receipts also say which parts they cover.

## What it cost

One more commit for each flush. A rank that has added nothing yet, and has no `part=`, still goes unnoticed.

## The test

`tests/checkpoints/test_import_misses_nothing.py`, `test_finish_misses_the_receipt_of_a_rank_whose_rows_are_not_sent`.
