# `embank up` never printed "ready" once the cluster had grown

## How it showed

After a server from outside had joined, a restarted `up` waited for ever beside healthy shards.

## The cause

To tell this run from the last one's map, it demanded that every holder be its own child.

## The fix

Its children must have reported, and every holder must be reporting, whoever started it. A child is known by its folder as well as its process id, which another machine's server may share.
A `degraded` shard, which serves and will not improve, counts too.

## The test

`test_up_is_ready_after_a_restart_of_a_cluster_that_has_grown` and the next in `tests/cluster/test_commands.py`.
