# A shard stops if the coordinators or etcd fail in the middle of its planned move

**This bug is open, and no fix has been tried.**

**How it showed.** `make chaos` refuted promise 6 with seed 92003. A rebalancing stored a new epoch, and the coordinators and etcd were killed 0.1 s later.
Every job stood still for the five seconds until they returned, with all servers healthy. A drain whose coordinator is killed at that moment does the same.

**The cause.** The holders leave the old epoch when they see the forming one, and [only a coordinator activates that](../docs/replication.md). This is as old as the design.

**A fix** would let the holders of a planned move serve until the new epoch is active, or go on without the coordinator's word. Either changes the protocol of failover, and its model.

**The test.** `training_goes_on_if_etcd_fails_in_the_middle_of_a_planned_move` in `testing/sim/tests/scenarios.rs`, which is expected to fail.
