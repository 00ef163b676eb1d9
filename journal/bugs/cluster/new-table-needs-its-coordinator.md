# A new table needs its coordinator for a moment longer

**Found by** a model that tested the latest fixes. Release 0.3 does the same.

**How it showed.** The only coordinator was killed just after `Client.table` had made a table. Calls on it timed out, and after one of them so did that client's lookups of an older table. With a second in between, all was well. The window is under 0.3 s.

**Cause.** By reading: the coordinator answers once the table is in its map, and the servers hear of it only afterwards. A shard that is behind the catalog says that it is busy.

The window was the pause for which a coordinator holds new tables back, to [send them in batches](../../design/map-changes.md).

**Fix.** The coordinator sends a held map at once, marked as held, and answers once that is written to every link. A server takes a held map only if the link ends before the next map. So the saves and commits are still batched, and nobody waits for a server's answer.
It costs one message of about 3 kB to each server for each new table. That was not measured on a large cluster. A coordinator's machine that loses power before its kernel has sent the message still leaves the outage.

**Not built.** Waiting for `shard_without_catalog` would end the batching, and add up to 1.5 s while a server is silent. Pacing on the servers would end it too where the store is slow, since they cannot tell that the next table is being made.

**Test.** `test_new_tables_work_if_the_only_coordinator_dies_at_once` in `tests/cluster/test_control_calls.py`.
