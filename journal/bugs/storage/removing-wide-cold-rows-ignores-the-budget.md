# Removing wide rows that are on disk takes a server far past its `--memory`

## Who found it

A model that tested rows on disk.

## How it showed

A server with `--memory 128MiB` holds 16,384 rows of 4,096 floats under Adam, most of them on disk. One `table.delete` of them takes it to 1.5 GiB, and it logs that it refuses writes. A restore in place does the same on all of a server's shards at once: 1.4 GiB with eight shards and rows of 1,024 floats. In a container that would be a kill, and the backup has the same entry to apply. `--control` deletes 500 ids at a time.

## The cause

Entries of removals are bounded by their ids and not by their rows' bytes (`MAX_DELETED_IDS`, and `SLICE_ROWS` in crates/shard/src/restore.rs; only sweeps go by bytes). `Shard::fetch_entry` (crates/shard/src/tier/fetching.rs) reads all those rows into one buffer and then into slots, and `Shard::max_growth_bytes` counts nothing for a removal.

## The fix

A deletion is sent in pieces of about a million weights. Restores no longer remove rows.

## What it cost

Nothing.

## The test

`tests/cluster/test_large_calls.py`.
