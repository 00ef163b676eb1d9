# `salvage --with` dropped one copy's committed updates in silence

**Found by** a model that tested storage faults.

**How it showed.** One orphan was from before an accepted loss and the other from after it. Alone, the first gave 5 updates of each row. Together they gave 1, and no gap was named.

**The cause.** The log with the later epoch overruled the other's tail, as in a failover. Histories were compared only at the manifests, which lay before the fork.

**The fix.** The logs' epochs are compared at the overruled log's committed mark, and the pair is refused if they differ. That mark lags, so a tail that is overruled beyond it is named in the output.

**What it cost.** A tail that a plain failover has overruled is named too, though nobody was told that it was saved.

**The test.** `test_copies_from_before_and_after_an_accepted_loss_are_not_merged` in `tests/cluster/test_damaged_copies.py`, seen failing without the fix.
