# An import missed gaps in the parts' numbers

## Who found it

A model that tested backups and restores.

## How it showed

`part-0` and `part-2`, names with a hash, or names with two numbers imported with a part missing.

## The cause

Only names that differ in one number were judged, and only if two were neighbours.

## The fix

`import/numbering.rs` judges each number among the names that agree before it. A step must be one, or the count of a file's rows, unless all are far apart.

## What it cost

Parts that are numbered 10, 20, 30 must be renamed. Names alone cannot show that a first or last part is missing, unless they say "of".

## The test

`tests/checkpoints/test_import_misses_nothing.py`, `test_a_gap_in_the_numbers_is_found`.
