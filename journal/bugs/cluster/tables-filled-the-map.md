# Tables could fill the map, so that no failover fitted

## How it showed

After thousands of tables with long names, a dead server's shards stayed down: the next map was a few bytes over its limit of 1 MiB.

## The cause

Tables were limited in number but not in size, and the store's limit was the same for them as for a failover.

## The fix

The catalog may not grow into the room that every shard would need to change hands at once, beside the servers and a reserve. New tables leave 32 KiB more,
so that those that exist can still be changed. That holds for restores and imports too.

That left no room to restore thousands of tables with long names over themselves, since the catalog then lists each twice. Keeping that room free would have halved what a cluster takes.
So the store now holds such a hidden table as what differs from its live twin, which is about 50 bytes (`placement/src/twins.rs`). Those have 384 KiB of their own, within etcd's default limit of 1.5 MiB for a request.

## What it cost

Fewer than 4,096 tables fit if their names are long or the shards many: about 1,500 of the largest, with 4,096 shards.
The stored map has a new field, and may take 1.4 MiB during a restore. Thousands of tables whose settings all differ from the checkpoint's may still have to be restored a few at a time.

## The test

`tables_are_refused_while_the_map_still_has_room_for_a_failover` in `crates/placement/tests/decisions.rs`, and beside it `all_tables_that_a_cluster_takes_have_room_for_their_hidden_copies` and
`a_full_catalog_can_be_restored_over_itself_again_and_again_with_room_for_a_failover`. `hidden_copies_of_tables_take_little_room_and_come_back_as_they_were` is in `crates/node/src/coordinator/map_store.rs`.
`a_full_catalog_can_be_restored_over_tables_with_other_settings` shows what remains, and is expected to fail.
