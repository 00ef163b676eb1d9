# A row under a lease can decay twice for one step if hosts prefetch differently

**How it showed.** Found by an independent tester of the cache, who tried to break [an earlier fix](bug-read-ahead-decays-twice.md). Of three synchronous hosts with `slack=0.05`, two prefetched two steps ahead and one did not.
In 300 steps 9 of 400 rows got one or two decays too many, though no host had pushed early. Before that fix it was 249 rows, by up to 52. It also shows if hosts skip some calls, or one prefetches a single step ahead.

**The cause.** A host asks again for a peeked lease if the answer calls the row urgent (`crates/cache/src/shard/asking.rs`). But a peek works that out from the first parts alone.
So a lease that is not urgent is trusted, though another host's last part may still change its period.

**It is open. Left to try:** doubt every peeked lease in a table that decays, by setting `LEASE_IN_DOUBT` for any answer to a `ReadKind::Peek`. In the tester's own build that made the case above exact.
It has not been through the simulator, and the reads that it adds have not been measured.

**The test.** `test_it_does_so_if_one_host_does_not_prefetch` in `tests/jobs/test_decay_under_leases.py` is expected to fail.
