# `drain` said "may be stopped" while the server was still needed

## How it showed

The server was paused for two seconds during its drain. The command returned while the shard was rebuilding, and the loss of one machine
then lost the shard.

## The cause

A drained server is dropped from the map as soon as it is silent, and the command took a missing server for a drained one.

## The fix

A missing server ends the wait only once the cluster is `redundant`. One that reports is `drained` only once it has no copy left, and it
deletes those only on proof. A status from a coordinator in trouble ends no wait.

A dead server that is forgotten and then starts again is in service. The command waited for ever if it had never seen that server draining. It now says so, and fails.

## The test

`test_a_drain_does_not_end_when_its_server_falls_silent_in_mid_move` and the next in `tests/cluster/test_control_calls.py`.
