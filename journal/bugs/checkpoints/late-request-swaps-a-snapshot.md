# A request that came late gave a checkpoint that verified and never restored

## How it showed

A shard's `Begin` was held up and repeated. The first copy arrived after the second was answered, and the manifest had the counts
of one snapshot and the file the rows of another.

## The cause

`Begin` replaced the job of the same id, and later calls did not say which snapshot they meant.

## The fix

The first snapshot stays, and every copy of `Begin` is told of that one. `Take` and `Save` name its position, so a job that a late
`Begin` makes after a restart or a failover is not mistaken for it.

## What it cost

A new field in two messages.

## The test

`test_a_request_for_a_snapshot_that_comes_late_does_not_swap_it` in `tests/checkpoints/test_s3_faults.py`.
