# Release 0.2 pruned for the sake of a partial checkpoint

## Who found it

A model that tested upgrades.

## How it showed

Two jobs shared a `tables_url`. A timer that still ran 0.2 removed one table's only checkpoint, with status 0.

## The cause

A partial manifest had format 3, and 0.2 skips the field that says it is partial.

## The fix

Partial manifests have format 5, which 0.2 refuses and 0.3.0 reads. A manifest is never changed, so a URL is safe from its next save on.

## What it cost

Release 0.2 cannot restore a job's checkpoint.

## The test

`tests/checkpoints/test_holds.py` pins the formats.
