# More than 2,048 tables could not be restored over themselves

## How it showed

The restore was refused with "the new catalog reuses a table's id", so such a model could not be rolled back.

## The cause

The hidden tables of a restore counted against the limit of 4,096.

## The fix

The limit counts names, so a hidden table and the one that it will replace count once. Too many are refused before any row is loaded, and the error says why.

## What it cost

During a restore the map can list twice as many tables.

## What is still open

The map is also [limited in bytes](../cluster/tables-filled-the-map.md), and both copies count against that. 4,096 tables with names of 40 bytes can be restored over themselves, but not with names of 128.
The restore is refused before it changes anything, and the error says what to do. Keeping that room free would halve the tables that such a cluster takes, and a map of twice the size is more
than etcd accepts. Shorter names for the hidden tables would not do: with names of 128 bytes the live ones alone take most of the room, and a name decides which shard holds a row.
Restoring a few at a time, unasked, would give up that a restore happens whole or not at all. `all_tables_that_a_cluster_takes_have_room_for_their_hidden_copies` in `crates/placement/tests/decisions.rs` shows it.

## The test

The first test in `tests/checkpoints/test_tables_restored.py`, and `a_table_and_the_hidden_one_that_will_replace_it_count_once` in `crates/placement/tests/decisions.rs`.
