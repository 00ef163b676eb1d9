# With etcd full, the status did not say that failover cannot happen

## How it showed

etcd filled up while no server was down. For 90 s `embank status` named one coordinator as in trouble, and took the other's word that all was well.
The alert `EmbankNoFailover` goes by that word too. The first one logged twenty lines a second, half of which said "can change the map again".

## The cause

A full etcd can be read, so only a write shows it. A standby tried one only if a failover was overdue, and a leader with nothing to decide tried none.
And each read that succeeded was logged as the end of the trouble.

## The fix

Every 5 s a coordinator asks etcd for its status, and tries a write if that has the alarm `NOSPACE`. Once a write has failed, only a write that succeeds is logged as the end of it.
If etcd does not tell its status to the coordinator's user, the coordinator asks no more, and learns of it from a write as before.

## What it cost

One small call to etcd from each coordinator in 5 s.

## The test

`test_every_coordinator_says_that_etcd_is_full_before_a_server_fails_and_logs_it_once` in `tests/cluster/test_control_calls.py`.
