# Under torchft a version mixed two steps

**Found by** a review of 0.5.

**How it showed.** One of 120 versions had some shards' rows from the step before its dense weights'.

**Cause.** A job with `members` cut its version without waiting for its last round, which another replica group might not have pushed to every shard yet.

**Fix.** It waits until that round is acknowledged. If a host is missing, it delivers its own share alone, as a flush does.

**Cost.** The publisher waits for a round that its next step would wait for anyway. A group that the others leave behind during the call may still cut later steps.

**Test.** `test_a_version_has_the_last_step_though_another_replica_hands_it_over_late` in `tests/pytorch/test_torchft.py`.
