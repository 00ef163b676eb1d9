# `export --follow` in a long outage deadlocked the surviving server

## How it showed

When the missing server returned, no shard ever committed again until the other one was restarted.

## The cause

Each attempt left a thread of the survivor waiting for a commit. Once all 512 were taken, none was left to look up the partner's
name.

## The fix

Transfers get at most 128 of those threads, and an operator's call waits at most 30 s for its commit. Beyond either, it is refused
as busy, and its caller repeats it.

## The test

`test_calls_that_an_outage_leaves_waiting_do_not_keep_the_survivor_from_its_partner` in `tests/checkpoints/test_beside_others.py`.
