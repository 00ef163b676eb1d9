# Servers that died long ago count as votes for a dead leader, so a failover takes 11 s instead of 1 s

## Who found it

A model that tested failover.

## How it showed

One of four servers is dead, and all shards are healthy without it. Then the machine of the leading coordinator and another server dies. Both servers that are left say at once that the leader is silent, yet the standby waits ten failure timeouts, and training stands still. Nothing is lost.

## The cause

`Coordinator::should_lead` (crates/placement/src/coordinator.rs) wants a majority of `map.servers.len()`, which includes those that the map itself has as dead.

## The fix

Only servers that the map takes for running, or that report, count.

## What it cost

Nothing.

## The test

`a_server_that_died_long_ago_does_not_delay_a_standby`.
