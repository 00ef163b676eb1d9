# An import missed that its first parts were absent

## Who found it

A model that tested the fixes of imports.

## How it showed

`part-2` to `part-4` imported with no error.

## The cause

Only the steps between numbers were checked.

## The fix

A count of parts, shards, chunks or ranks must begin at 0 or 1, and at the same for all ranks.

## What it cost

Nothing.

## The test

`tests/checkpoints/test_import_of_named_parts.py`.
