# A row under a lease decayed twice for one step if hosts prefetched differently

**How it showed.** Found by an independent tester of the cache, who tried to break [an earlier fix](../jobs/read-ahead-decays-twice.md). Of three synchronous hosts with `slack=0.05`, two prefetched two steps ahead and one did not.
In 300 steps 9 of 400 rows got one or two decays too many, though no host had pushed early. Before that fix it was 249 rows, by up to 52. It also shows if hosts skip some calls, or one prefetches a single step ahead.

**The cause.** A host asked again for a peeked lease if the answer called the row urgent (`crates/cache/src/shard/asking.rs`). But a peek works that out from the first parts alone.
So a lease that is not urgent was trusted, though another host's last part may still change its period.

**The fix,** which is the tester's. In a table that decays, a host asks again for every lease that came from a peek.

**What it cost.** Only synchronous jobs with `weight_decay`, leases and `prefetch` change. Four hosts on Zipf ids pulled 2.6% more rows if all prefetched, and 3.6% more if one did not.
Without decay the same runs pulled the same rows and gave the same bits as before. With decay the bits change where hosts had disagreed. No format has changed.

**The test.** `test_it_does_so_if_one_host_does_not_prefetch` in `tests/jobs/test_decay_under_leases.py`.
