# With etcd full, the status called a dead server's shards healthy

## How it showed

etcd was at its quota. A server was killed and trainers timed out, but the status showed no trouble.

## The cause

Any read that succeeded cleared the trouble, and the status believed the map about who runs.

## The fix

The outcome of the last write is kept apart and shown, and a write is tried each second until one succeeds. A standby tries one when a
failover is overdue, be it of a silent server or of one that has restarted. No shard is healthy if the coordinator has not heard one of its holders for two failure timeouts.

## What it cost

A standby that alone cannot hear a server shows its shards as `waiting`, and says why.

## The test

`test_every_coordinator_says_so_when_etcd_is_too_full_for_a_failover` in `tests/cluster/test_control_calls.py`.
