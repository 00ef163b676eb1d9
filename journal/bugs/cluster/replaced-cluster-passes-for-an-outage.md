# A replaced cluster passed for an outage

**Found by** a model that judged each promise.

**How it showed.** After a new cluster took the old one's address, `read` and `lookup` raised `Unavailable`, whose advice is to repeat the call, and never `ClusterReplaced`. Release 0.3 does the same.

**Cause.** `client/src/host/route_watch.rs` took another cluster's routes for a coordinator's passing trouble.

**Fix.** A call that times out waiting for shards raises `ClusterReplaced` if the last routes that came were another cluster's. Routes with no server do not count, since a coordinator that has lost its map has a new id too.

**Cost.** None. The call still waits out its timeout, because the old servers may be serving.

**Test.** `test_a_trainer_tells_a_replaced_cluster_from_an_outage` in `tests/cluster/test_lost_map.py`.
