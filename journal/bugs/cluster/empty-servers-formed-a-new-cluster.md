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

That left out most clusters with etcd, where any of several coordinators may lead. So a cluster that is created in etcd now takes the upper 21 bits of its id from etcd's URLs and the prefix (`ClusterId::in_store`),
and maps whose ids agree there need not name the same leader. One key holds one map, so the older of the two has been lost from it. No format has changed.

The cost: if a cluster is replaced on purpose at the same address or the same key, a leftover server can bring the old map back until the first table is made, and not only until the shards are placed.
So can a stray server from another network whose etcd has the same URLs and prefix, and about one in a million of any others. Two clusters of one key have the same id once in four billion times.

## What is left

- A trainer may make a table in the new cluster before any old server is back. Until then the coordinator has seen just what it sees when a cluster is first created, so no rule can refuse one and allow the other.
  Afterwards, stopping would let one leftover server end a cluster that was replaced on purpose and is training. That was not tried. A command that creates a cluster would close this, but changes every deployment.
- If the leader has another host name or address, and the map is in a folder or at other URLs or another prefix, the old servers look like strays. So they do if an earlier build created their cluster. They are refused, and the runbook's steps bring the rows back.
  An old server's greeting is then just that of a stray one, which must not stop a cluster. A folder's path would not tell them apart, since most deployments have the same one.
  Servers could store the `--coordinator` under which they last joined, and say whether it has changed. That needs a new stored field and a new message, helps only if that name has stayed, and was not built.

## The tests

In `tests/cluster/test_lost_map.py`: `test_a_cluster_that_empty_servers_formed_gives_way_to_the_old_ones`, `test_a_stray_server_does_not_stop_a_cluster_that_has_no_table_yet` and
`test_the_old_rows_come_back_after_a_new_cluster_has_made_a_table`. `test_a_trainer_that_comes_before_the_old_servers_gets_no_first_values` is expected to fail.
So is `test_a_new_cluster_under_another_leader_gives_way_to_the_old_servers` with a folder, which passes with etcd.
