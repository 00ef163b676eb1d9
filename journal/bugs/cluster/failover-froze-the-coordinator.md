# With thousands of shards one crash froze the coordinator

## How it showed

With 4,096 shards on three servers, nothing failed over and no call was answered for most of a minute.

## The cause

The load and the free space were counted anew after each new pair, and each replica was found by a linear search: cubic time in all.

## The fix

The counts are brought up to date for the one shard that has changed, and reports are sorted and bisected.
At first each candidate's replicas were still searched for a stalled disk. That took four fifths of the time, and failed the test once on a busy machine. It is now done once for each report.

## The test

`a_failover_of_the_most_shards_is_decided_before_callers_give_up` in `crates/placement/tests/decisions.rs`.
It allowed 3 s of the clock for each simulated second, and failed again with nine runnable threads to a core, though all of it takes 0.5 s of CPU.
It now allows 3 s of its own thread's CPU for the whole failover.
