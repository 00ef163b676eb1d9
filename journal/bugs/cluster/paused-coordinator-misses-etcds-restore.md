# A coordinator that was paused while etcd was restored took the old map for its own

**Found by** a model that fixed the cluster, following a tester's lead.

**How it showed.** etcd went back to a backup, and writes brought it to the very revision that the paused coordinator knew. It woke, and reported no trouble, while etcd lacked a table.

**The cause.** [An earlier fix](standby-undoes-a-rewritten-map.md) helps only a coordinator that sees another revision in between.

**The fix.** A revision stands for the value for half a second after a read. After a longer gap the value is read and compared.

**What it cost.** With a `--failure-timeout` of 5 s or more, every poll reads the value. A pause between a read and the write that follows it is still not noticed.

**The test.** `test_a_coordinator_that_was_paused_while_etcd_went_back_notices_it` in `tests/cluster/test_etcd.py`, seen failing without the fix.
