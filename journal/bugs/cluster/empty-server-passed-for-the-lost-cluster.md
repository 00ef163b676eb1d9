# An empty server was taken for one with the lost map

**How it showed.** Found by an independent tester of [a new cluster's giving way](empty-servers-formed-a-new-cluster.md). An empty server was told to start again, and the standby coordinator took the lead meanwhile.
The server was then refused, and both it and the status of the healthy cluster pointed to the runbook's steps for moving the map out.

**The cause.** A server was known to have stood in only by the present leader's id. Any other counted as one with rows to keep.

**The fix.** In a cluster that this build has created in etcd, the leader no longer matters, as that entry says. In any other, a server that never had a table, and meets a cluster that has, is told that its folder has no rows and that an empty one will do.
The status does not warn of it. It is not admitted, since it may be a stray server that a new cluster needs.

**What it cost.** Only the logs tell of such a stray server.

**The test.** `test_a_server_that_never_had_a_table_is_not_taken_for_one_with_the_lost_map` in `tests/cluster/test_lost_map.py`.
