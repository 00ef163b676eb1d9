# A first `max_rows` could evict rows in use, and changed a job's bits unnoticed

**How it showed.** Seen by reading, and then in tests: ten young rows whose updates were being held went before a hundred that had been seen once.

**The cause.** Eviction relies on no cache holding more steps than a row has had occurrences. Caches keep to that only once they have heard of the limit, and the sweep began at once.
Under `adaptive=False` the limit also shortens leases, from a moment that depends on timing, and `unrepeatable_events` did not count that.

**The fix.** A table's first limit comes into force after 2 s. A host that hears of it sends all that it holds, unless its leases are earned, and so short enough already.
Fixed leases [change only with the first eviction](unreached-limit-changes-bits.md). A host that is waiting for another in an open round can send what it holds only after that round, so the primary waits for that too.

**What it cost.** The first eviction begins 2 s later. Those hosts read their copies once more.

**The test.** `workers_have_time_to_hear_of_a_first_limit_...` and `a_first_eviction_waits_...` in `crates/replica/tests/rounds/retention.rs`; `a_host_hears_of_a_new_retention_...` and `a_limit_that_shortens_...` in `crates/cache/tests/cache/copies.rs`.
