# One team's crash loop failed every checkpoint of the cluster

A tester found it.

## How it showed

An experiment rolled a small table back during each pass. After 16 passes the checkpoint gave up, and discarded production's rows too.

## The cause

A snapshot loses a table that is replaced before it has been read.

## The fix

After four passes a checkpoint goes without such a table, if that is in a namespace further down. It warns and is partial, so restores and prunes go on using that table's earlier checkpoint.

## What it cost

That table's backup grows old, or it has none. A restore from a partial checkpoint also brings back the tables that were dropped since the last whole one.

## The test

`test_a_team_that_keeps_rolling_back_fails_no_backup` in `tests/checkpoints/test_namespaces.py`.
