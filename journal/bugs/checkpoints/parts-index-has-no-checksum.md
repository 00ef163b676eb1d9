# The index of an export with state had no checksum

## Who found it

A model that tested backups and restores.

## How it showed

One flipped bit imported a rate of 9.0 for 1.0.

## The cause

Only the rows were checked.

## The fix

The index is sealed like the others, as format 2. Format 1 is still read.

## What it cost

Release 0.3 cannot import the new exports.

## The test

`tests/checkpoints/test_import_misses_nothing.py`, `test_a_changed_index_of_a_part_is_refused_and_one_of_0_3_is_read`.
