# After a lost map, empty servers formed a new cluster and shut out the old ones

This is partly open.

## How it showed

The map was lost, and as many empty servers as `--servers` reported before any old one. The status said "healthy; tables: 0". The old servers were refused, with the advice to start them on an empty folder,
and a restarted trainer got first values. Found by an independent tester of the operator's tools.

## The cause

A new map gave way to a server's only while it was blank, and it stopped being so as soon as its shards were placed.

## The fix

A map that has never had a table also gives way, if the other has had one and both name the same leader (`ClusterMap::stands_in_for`). A coordinator's id comes from its host name and address, so a stray server
of another coordinator's cluster stops nothing. The new servers exit, and join under new ids when they are started again. Their empty replicas become `orphan-N`.
The refusal of any other server says to keep its folder, and names a new section of the runbook.

The cost: if a cluster is replaced on purpose at the same address, a leftover server can bring the old map back until the first table is made, and not only until the shards are placed.

## What is left

- A trainer may make a table in the new cluster before any old server is back. Until then the coordinator has seen just what it sees when a cluster is first created, so no rule can refuse one and allow the other.
  Afterwards, stopping would let one leftover server end a cluster that was replaced on purpose and is training. That was not tried. A command that creates a cluster would close this, but changes every deployment.
- If another coordinator leads, or the same one has a new host name or address, the old servers look like strays. They are refused, and the runbook's steps bring the rows back.

## The tests

In `tests/cluster/test_lost_map.py`: `test_a_cluster_that_empty_servers_formed_gives_way_to_the_old_ones`, `test_a_stray_server_does_not_stop_a_cluster_that_has_no_table_yet` and
`test_the_old_rows_come_back_after_a_new_cluster_has_made_a_table`. `test_a_trainer_that_comes_before_the_old_servers_gets_no_first_values` is expected to fail.
