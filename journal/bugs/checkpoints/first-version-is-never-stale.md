# A first version was never stale

## Who found it

A model that read the fixes of backups and serving.

## How it showed

`is_stale` stayed false for ever if the publisher died after one version.

## The cause

It goes by the intervals between versions, and there was none.

## The fix

A second version is overdue after 25 hours.

## What it cost

Such a death is noticed late, and a weekly job is called stale in its first week. An export with no delta is still never stale, since many are written only once.

## The test

`tests/serving/test_old_rows.py`, `test_a_first_version_is_stale_after_a_day`.
