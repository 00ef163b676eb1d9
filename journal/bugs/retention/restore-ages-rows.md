# A slow restore aged the rows that it loaded

**How it showed.** A restore that took longer than `ttl` succeeded, and the table was empty a moment later.

**The cause.** A table's time was tied to its shard's when the load began, and ran on during it.

**The fix.** The time of a table that is being loaded stands still (`Shard::tick`), and the primary logs the time just before the catalog that ends the load.
Rows that come without a date, as an import's do, count as changed by that entry.

**The tests.** `a_slow_restore_keeps_the_ages_...` and `imported_rows_begin_to_age_...` in `crates/shard/tests/shard/retention.rs`.
