# A slow store held training up

## Who found it

A model that tested serving.

## How it showed

While a background version went to a slow S3, the job stood still for 14 s of 29.

## The cause

A snapshot that held pushes up was dropped only after 2 s without any progress.

## The fix

For a job's version, shorter waits add up to those 2 s. A save keeps the old rule, since a job that never saves could lose its work.

## What it cost

Such a version fails, as documented. If the store is always that slow, every one does: publish with `wait=True` then. The finder's script was ported to ask for the result, which `close()` now raises otherwise.

## The test

`tests/pytorch/test_publish.py`, `test_a_background_version_fails_sooner_than_slow_the_job_to_its_stores_pace`.
