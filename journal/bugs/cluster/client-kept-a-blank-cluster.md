# A client took the real cluster for a replacement of a blank one

**Found by** a model that audited the promises on the real system.

**How it showed.** A client connected while the map was lost, before any server had reported. Every `table()` then raised `ClusterReplaced`, also after `rewrite-map`.

**Cause.** A coordinator with no map makes up a blank cluster with an id of its own, and the client kept that id.

**Fix.** Routes that lead to no server bind a client to no cluster. It takes those that come with its first table.

**Cost.** None.

**Test.** `test_an_early_client_lists_no_tables_of_a_doubtful_map_and_goes_on`, in `tests/cluster/test_lost_map.py`.
