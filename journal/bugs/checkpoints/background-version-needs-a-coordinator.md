# A background version ended a job that had no coordinator

## Who found it

A model that tested serving.

## How it showed

`publish(wait=False)` blocked for the client's timeout, and raised `Unavailable` into the loop.

## The cause

The cut needs the catalog, and only errors after the cut counted as the version's.

## The fix

It gives the coordinators 5 s. An outage during the cut fails the version, like any later one. If no later version succeeds, `close()` raises that failure, so the finder's script had to be ported to catch it there.

## What it cost

One more call. Each version during an outage pauses the job for 5 s, or for the timeout if the outage begins within the cut.

## The test

`tests/pytorch/test_publish.py`, `test_without_a_coordinator_a_background_version_fails_and_the_job_goes_on`.
