# An empty server that started first after a lost map was shut out

## How it showed

After `rewrite-map` the new server was refused as one of another cluster, until somebody emptied its folder.

## The cause

The blank map that stood in for the lost one had given it an identity, in a cluster that never came to be.

## The fix

A server that starts with no replica, and has never saved a map with shards, takes a new identity if its cluster is not the coordinator's. One that is running
when its blank cluster is replaced exits, and says to start it again.

## What it cost

That server has to be restarted, by hand or by its service manager. A new field in the message by which a server joins.

## The test

`test_an_empty_server_joins_though_it_started_under_a_blank_map` in `tests/cluster/test_control_calls.py`.
