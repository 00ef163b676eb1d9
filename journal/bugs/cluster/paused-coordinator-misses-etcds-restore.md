# A coordinator that was paused while etcd was restored took the old map for its own

**Found by** a model that fixed the cluster, following a tester's lead.

**How it showed.** etcd went back to a backup, and writes brought it to the very revision that the paused coordinator knew. It woke, and reported no trouble, while etcd lacked a table.

**The cause.** [An earlier fix](standby-undoes-a-rewritten-map.md) helps only a coordinator that sees another revision in between.

**The fix.** Every poll reads the value and compares its bytes. A first fix let a revision stand for its value for half a second, guessing that no restore is quicker.
A model that repeated new tests saw the test fail in 2 of 60 runs. In the one whose etcd log it read, the restore took at most 0.33 s.

**What it cost.** A poll carries the value: a map of under 32 KiB, or the changes to a larger one. That was not measured. A pause between a read and the write that follows it is still not noticed.

**The test.** `test_a_coordinator_that_was_paused_while_etcd_went_back_notices_it` in `tests/cluster/test_etcd.py`, seen failing without the fix.
