# A drain gave up early when another cluster had the coordinator's address

**Found by** a model that tested [the fix that tells a replaced cluster from an outage](../cluster/replaced-cluster-passes-for-an-outage.md), which had caused it.

**How it showed.** The old servers went on serving. A `drain` that waited for a host which was 3 s late raised `ClusterReplaced` after 0.4 s of its 20 s.

**Cause.** A drain's first wait is short, and it went on only after `Unavailable`. That timeout now has another name.

**Fix.** It goes on after both. No other caller waits for the cache with less than its whole timeout.

**Cost.** None.

**Test.** `test_a_drain_waits_for_a_late_host_though_another_cluster_has_the_address` in `tests/cluster/test_lost_map.py`.
