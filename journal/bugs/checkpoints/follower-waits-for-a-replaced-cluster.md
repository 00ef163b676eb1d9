# A follower waited for ever once its cluster had been replaced

## How it showed

The cluster was rebuilt at the same address. `export --follow` warned of an outage for good, and readers went stale.

## The cause

It learned the cluster's id once, and the new servers refused that id as they do when they are not a primary.

## The fix

Each round asks anew which cluster it is, so the cursor no longer fits and `CursorExpired` ends the command. The id is read before and after a catalog, which
a coordinator that has lost its map does not give, so the id of a stand-in ends no follower.

## What it cost

Three small calls and new connections for each delta.

## The test

`test_a_follower_ends_when_another_cluster_takes_the_address` in `tests/checkpoints/test_followers.py`.
