# A scorer got the rows of another version of the same number

## Who found it

A model that tested serving.

## How it showed

After the URL was emptied and published to again, a scorer with the old version 1's dense weights got the new version 1's rows.

## The cause

A bare number was the only name of a version, and an empty URL remembers none.

## The fix

A version also goes by its `created_ms`, which every answer has always had. The guide's scorer now names that.
For scorers that name numbers, a reader that has seen a number on two versions refuses lookups by it, and gives the time as `model_version`. [The options](../../design/names-and-age-of-versions.md).

## What it cost

A scorer that names a bare number is still misled by a reader that started after the URL was emptied, unless the publisher or [the cluster](restarted-publisher-reuses-a-number.md) remembers it.

## The test

`tests/serving/test_old_rows.py`, `test_a_scorer_does_not_get_the_rows_of_another_version_1`.
