# A reader that was behind said that the newest version was gone

## Who found it

A model that tested the fixes of serving and imports.

## How it showed

`NOT_FOUND` for a version named by its `created_ms`.

## The cause

Only a number could be ahead.

## The fix

A time after that of the newest version is waited for too.

## What it cost

Nothing.

## The test

`tests/serving/test_old_rows.py`, `test_a_time_after_the_newest_versions_is_waited_for`.
