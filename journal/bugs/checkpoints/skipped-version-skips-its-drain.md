# A slow store changed a job's trained rows

## Who found it

A model that tested serving.

## How it showed

With `skip_if_busy`, two runs of one job ended with other bits.

## The cause

A skipped version skipped its drain.

## The fix

It drains all the same.

## What it cost

A skipped call takes a drain's time.

## The test

`tests/pytorch/test_publish.py`, `test_a_skipped_version_drains_like_any_other`.
