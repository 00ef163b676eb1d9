# An import refused parts named by UUIDs of version 7

## Who found it

A model that tested the fixes of serving and imports.

## How it showed

It reported a gap in a whole folder.

## The cause

Their first words are times, and lay close enough to pass for a count.

## The fix

All words of a UUID are a hash, and closeness no longer makes a count.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_import_of_named_parts.py`, `test_nor_do_those_of_uuids_that_begin_with_the_time`.
