# A shard that went on from old disks raised no alert

**Found by** a review of 0.5.

**How it showed.** Only the status told of those lost updates.

**Cause.** No metric had them.

**Fix.** `embank_shards_from_old_disks` counts such shards, and an alert pages on it.

**Test.** The test of late old disks in `tests/cluster/test_lost_map.py` reads the metric, and `test_monitoring.py` checks each alert against Prometheus.
