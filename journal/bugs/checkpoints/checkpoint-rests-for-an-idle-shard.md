# A save rested for training while all ranks waited for it

## How it showed

On an idle cluster, a checkpoint took 11 s to read the files that `verify` read in 4 s.

## The cause

A shard counted as being trained for a second after its log had moved. But an idle shard logs the time, at first every second.

## The fix

Only pushes and rounds count. The position of the last one is kept in memory, and no row depends on it.

## The test

`a_job_rests_for_training_and_not_because_time_is_logged` in `crates/checkpoint/src/service/job.rs`.
