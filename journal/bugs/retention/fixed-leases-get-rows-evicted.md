# With `adaptive=False`, `max_rows` evicted rows that were used in every step

**How it showed.** Young rows that two hosts used in every step were evicted, while rows that were seen once stayed.

**The cause.** Eviction relies on no host holding more steps than a row has had occurrences. Without `adaptive`, every row got the longest lease.

**The fix.** Under a `max_rows` [that it was created with, or has exceeded](unreached-limit-changes-bits.md), such a row's period is at most the largest power of two up to its occurrences. A round says by which rules it is applied, so an older log is replayed to the same bits.

**The cost.** With both settings, young rows cross the network more often.

**The tests.** `under_a_limit_no_fixed_lease_covers_...` in `crates/shard/tests/shard/retention.rs`.
