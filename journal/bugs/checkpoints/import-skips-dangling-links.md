# An import skipped parts that were dangling links

## Who found it

A model that tested stores and files as others make them.

## How it showed

It succeeded with 200 of 400 rows.

## The cause

The listing took such a link for a file that had just been removed.

## The fix

An import lists names without following them, so opening that part raises `FileMissing`.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_import_misses_nothing.py`, `test_a_part_that_is_a_dangling_link_is_missed`.
