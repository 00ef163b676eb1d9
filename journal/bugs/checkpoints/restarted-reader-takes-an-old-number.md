# A restarted reader took an old number for a new version

## Who found it

A model that tested the fix for numbers that begin again.

## How it showed

A URL was emptied under a running job, and its reader restarted. A scorer that named version 1 got the rows of the new version 1.

## The cause

Only a running reader remembered that a number had been used.

## The fix

The publishing process remembers its last number for each URL, and counts on from it.

## What it cost

The bug stays open if the publisher was restarted too, and its case now does that. [No fix for that keeps the interface](../../design/names-and-age-of-versions.md).

## The test

`tests/serving/test_old_rows.py`, `test_a_publisher_counts_on_in_an_emptied_url`.
