# A tenth of a second of failing reads makes both holders of a shard throw their rows away, and the shard is lost

## Who found it

A model that tested rows on disk.

## How it showed

Three servers with more rows than `--memory` are being trained. Reads of cold rows fail with EIO for 0.1 s on all of them, as when shared or networked storage has a hiccup. No byte on any disk is harmed. The shards turn `lost` and stay so, though every server is up. The status only advises `accept-loss`, which empties them. (Restarting the servers would have brought all rows back, but the runbook says not to restart a server that could not read a row.) `--control` gives the same hiccup to one server.

## The cause

`AppliedState::handle_unreadable` (crates/replica/src/storage/state.rs) discards all rows at the first failed read if the partner *last said* that it had rows (`Primary::has_other_copy`, `Follower::has_other_copy`). Both may believe that at once, since neither asks the other or a coordinator. Nothing leads from `Rows::Missing` back to the replica's own manifest and log, which are intact.

## The fix

Holders tell each other of failed reads. One gives its rows up only if a retry fails too, and its partner still reports no failure.

## What it cost

A call for an unreadable row waits a second longer. Two messages between replicas gain a flag.

## The test

`holders_whose_reads_fail_together_both_keep_their_rows`.
