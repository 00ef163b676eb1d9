# In a job, lookups with no step between them, as in an evaluation, take twenty times the cache's `bytes`

## Who found it

A model that tested the cache.

## How it showed

Fifty lookups of 100,000 rows grow a trainer with a cache of 64 MiB by 1.3 GiB, though it keeps none of the results. With no job the same loop takes about 0.13 GiB. Batches of a million rows would take 13 GiB for each table.

## The cause

`Room::take_recent` in crates/cache/src/group/room.rs lets a trainer keep its last 32 batches of each table pinned until the next step, whatever their size. Only announcements beyond those are counted in bytes.

## The fix

Beyond four batches of a table, the oldest is released once they exceed the trainer's share of half the cache.

## What it cost

Nothing.

## The test

`tests/cluster/test_large_calls.py`.
