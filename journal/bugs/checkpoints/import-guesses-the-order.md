# An import guessed the order of parts without ids

## Who found it

A model that tested the fix for hexadecimal offsets.

## How it showed

Parts named like `rows-0x000a0000` gave their rows other ids. So did words, Roman numerals, a leading hash and `part0-rank1`.

## The cause

Any names were sorted, and the result was trusted.

## The fix

The names must prove the order (`import/order.rs`). Where they first differ, they count the parts from 0 or 1 with no gap, or match the parts' counts of rows. Otherwise the import raises before it makes a table.

## What it cost

Parts without ids that are named by times or words must be renamed. Two counts are still read from left to right, unless the second is of ranks or the like.

## The test

`tests/checkpoints/test_import_of_named_parts.py`, `test_parts_without_ids_are_refused_if_their_names_prove_no_order`.
