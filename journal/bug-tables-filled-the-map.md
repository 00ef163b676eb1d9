# Tables could fill the map, so that no failover fitted

## How it showed

After thousands of tables with long names, a dead server's shards stayed down: the next map was a few bytes over its limit of 1 MiB.

## The cause

Tables were limited in number but not in size, and the store's limit was the same for them as for a failover.

## The fix

The catalog may not grow into the room that every shard would need to change hands at once, beside the servers and a reserve. New tables leave 32 KiB more,
so that those that exist can still be changed. That holds for restores and imports too.

## What it cost

Fewer than 4,096 tables fit if their names are long or the shards many: about 1,500 of the largest, with 4,096 shards.

## The test

`tables_are_refused_while_the_map_still_has_room_for_a_failover` in `crates/placement/tests/decisions.rs`.
