# An import took counts for hashes, and missed a gap

## Who found it

A model that read the fix for parts named by UUIDs.

## How it showed

Parts named `e0000001`, `e0000002` and so on were imported with one missing.

## The cause

Each name was judged alone, and any hexadecimal word of eight characters passed for a hash.

## The fix

The words in one place of all names are judged together. They are counts if they share their letters, or count in hexadecimal from near 0. The same key now orders the parts.

## What it cost

Parts that are named by hashes are read in another order.

## The test

`tests/checkpoints/test_import_of_named_parts.py`, `test_a_count_that_looks_like_a_hash_shows_its_gap`.
