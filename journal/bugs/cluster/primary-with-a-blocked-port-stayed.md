# A primary whose TCP port was blocked was never replaced

## How it showed

With few shards the coordinator swapped the backup back and forth, and kept the primary that nobody could reach.

## The cause

A primary complains of a follower that answers pings only after 30 failure timeouts, and the last complaint was forgotten after 10. So it never had two against it.

## The fix

A broken link counts against both servers for 45 failure timeouts when pairs are weighed. They are still kept apart for only 10.

## The test

`a_primary_that_fails_one_backup_after_another_is_replaced` in `crates/placement/tests/decisions.rs`.
