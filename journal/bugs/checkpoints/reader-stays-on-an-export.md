# A reader stayed on an old export beside new versions

## Who found it

A model that tested serving.

## How it showed

`Reader` served the export for ever, and `refresh()` gave 0. So did one that had opened a URL's saves before its first version.

## The cause

It chose its source once, and preferred an export.

## The fix

A first version refuses a URL with an export, and an export one with versions. Where both exist, readers take the versions. A reader of a URL's saves or checkpoints moves on to its first version.

## What it cost

One listing for each `refresh()` of such a reader.

## The test

`tests/serving/test_versions.py`, `test_versions_and_an_export_do_not_share_a_url` and `test_a_reader_that_finds_only_checkpoints_takes_the_versions_that_come`.
