# A server whose reads of rows on disk hang keeps its shards, so one sick drive stops training while that lasts

## Who found it

A model that tested rows on disk.

## How it showed

Three servers, and more rows than `--memory`. On one of them the reads of extents stop returning, while its writes and syncs still work. If it is the primary, calls that need a cold row raise `Unavailable`, later writes queue up behind them, and the status says that all is healthy. If it is only the backup, the primary throttles all writes of the shard to nothing. The other holder is sound and the third server idle, but nothing moves. `--control` lets the reads fail at once with EIO instead, from which the cluster recovers by itself.

## The cause

A fetch has no deadline. `Replica::report` (crates/replica/src/lib.rs) works out `disk_stalled` and the waits from the log's syncs alone, and `Progress::is_stuck` (replication/progress.rs) from acknowledgements alone. So `Primary::is_throttled` waits for ever for a backup that saves the log and cannot apply it.

## The fix

A read that takes as long as a sync may take marks the disk as stalled.

## What it cost

Nothing.

## The test

`a_server_whose_reads_hang_is_relieved`.
