# Lifting `max_rows` did not stop an eviction

**How it showed.** A limit that was too low was taken back as soon as rows began to go. Of 11 million rows, 938 were left.

**The cause.** A sweep fixed how many rows to evict when it began. Nor did it look at the `ttl` again before it logged the rows that it had chosen.

**The fix.** A sweep ends, and its chosen rows stay, once the table's retention or staleness is not the one that it began with. It also takes no more rows than are still in excess, since a deletion may have made room.

On a slow disk, a batch that was in the log already still vanished after the call had returned, though reads had shown its rows in between. A primary that has heard of a change now holds reads until that batch is applied.

**The tests.** `no_row_that_is_read_after_a_limit_was_lifted_...` in `crates/replica/tests/rounds/retention.rs`; `a_sweep_ends_when_its_retention_is_raised_or_lifted` and `an_eviction_takes_no_rows_for_which_...` in `crates/shard/tests/shard/retention.rs`.
