# A slow reader took its set down

## Who found it

A model that tested serving.

## How it showed

Lookups failed for 12 to 14 s after it had skipped to the latest version.

## The cause

Its peers took its newest number to mean that it held all before.

## The fix

A version goes only once all hold a later one in common, and peers skip together. See [the design](../../design/readers-that-stay-up.md).

## What it cost

Readers hold more versions for a while.

## The test

`tests/serving/test_staying_up.py`, `test_a_version_stays_until_all_parts_hold_a_later_one_in_common`.
