# A coordinator that had lost etcd gave wrong answers

## How it showed

With another coordinator well, about every second call was told that a table did not exist, was given a table that had been replaced,
"dropped" nothing, or had the removal of a `ttl` confirmed that was never made.

## The cause

It answered from its last map as if that were current.

## The fix

Such an answer is marked as old, and the client takes it only if no coordinator has a better one. The same goes for a status, and so for
`tables()`. Only a fresh read can deny a table or name the one to drop. A coordinator without etcd now gets newer maps from the servers, and
confirms settings only once both holders of some shard have reported since the call and no server is ahead of it. So trainers can still start while all of
etcd is down. At first a primary's word was enough, but one that is cut off together with the coordinator may long have been replaced.

## What it cost

A new kind of answer. While etcd is down a call asks every coordinator, and one that gives settings waits up to a heartbeat.

## The test

`test_a_coordinator_that_has_lost_etcd_gives_no_wrong_answer` in `tests/cluster/test_control_calls.py`.
`a_primary_vouches_for_a_map_only_together_with_its_backup` in `crates/placement/tests/decisions.rs`.
