# A reader waited for a store that took no writes

## Who found it

A model that read the fixes of backups and serving.

## How it showed

`Reader(save)` stood still for as long as the store left its write unanswered, although reads worked.

## The cause

It wrote and removed its hold on the caller's thread, with the patience of a save.

## The fix

One thread owns the hold. The reader waits 5 s at most for it to come, and as long for it to go.

## What it cost

On such a store a prune can overtake the reader, which then raises.

## The test

`tests/checkpoints/test_holds.py`, `test_a_reader_does_not_wait_for_a_store_that_takes_no_hold`.
