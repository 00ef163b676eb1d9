# A checkpoint rested after every four removals

A review of 0.5 found it.

## How it showed

After 1,000 ids had been deleted one at a time, a checkpoint of a tiny table took a minute, with the caller 20 ms away.

## The cause

Each log entry's removals counted as one of a chunk's four blocks, and a job rests eleven times as long as a chunk takes.

## The fix

A block stands for 16,384 removed ids, from however many entries.

## What it cost

Nothing.

## The test

`the_removals_of_many_log_entries_come_in_one_chunk` in `crates/checkpoint/src/service/job.rs`.
