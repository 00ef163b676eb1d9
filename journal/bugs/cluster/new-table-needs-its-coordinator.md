# A new table needs its coordinator for a moment longer

**Found by** a model that tested the latest fixes. Release 0.3 does the same.

**How it showed.** The only coordinator was killed just after `Client.table` had made a table. Calls on it timed out, and after one of them so did that client's lookups of an older table. With a second in between, all was well. The window is under 0.3 s.

**Cause.** By reading: the coordinator answers once the table is in its map, and the servers hear of it only afterwards. A shard that is behind the catalog says that it is busy.

**Fix.** None. Giving the table a `ttl` does not help, though a change of retention waits for the shards: 3 of 3 runs still failed. The coordinator could wait for `shard_without_catalog` before it answers. That was not built: it would add the window to the making of every table, which now takes 12 ms, and up to 1.5 s while a server is silent.

**Test.** `tests/known_issues/cases/cluster/new_table_needs_its_coordinator.py`, which is expected to fail.
