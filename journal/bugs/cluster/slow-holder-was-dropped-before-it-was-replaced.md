# A slow or full holder was dropped before it was replaced

**Found by** a review of 0.5.

**How it showed.** In a cluster that was to tolerate two losses, one holder's syncs took 300 ms. It lost its shards at once, and two losses during the rebuild then lost a shard. A disk that was full for 2 s did the same.

**The cause.** Only a server that was slow for another reason than its disk left by a learner, and only for 4 s after the verdict if an epoch was forming. A slow primary whose reports were late was dropped too.

**The fix.** By [the rule](../../design/no-copy-is-spent.md), a repair keeps every holder that has not failed, and only changes its place. Slow and full holders leave by a learner.

**The tests.** `a_slow_or_full_holder_stays_until_another_server_has_its_rows` in the simulator, and `no_mix_of_ailments_costs_a_holder_that_has_not_failed` and `a_slow_primary_whose_reports_are_late_keeps_its_copy` in `crates/placement/tests/decisions.rs`.

**What it cost.** Training is slow, or writes are refused, until the copies have ended.
