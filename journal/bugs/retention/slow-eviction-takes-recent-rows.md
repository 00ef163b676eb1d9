# A slow eviction took recent rows and left older ones

**How it showed.** Found by reading. In a test whose sweep took longer than its rows differed in age, all 10,000 victims were among the rows that had been updated last.

**The cause.** A sweep draws its line once, from a sample, but held each row against it by the present time. As the walk went on every row crossed the line, and they went in the order of memory.
A walk over some hundred million rows takes minutes.

**The fix.** A sweep keeps the timeline as it was when it began, and judges all rows by that. Expiry still goes by the present time.

**The test.** `a_slow_eviction_takes_the_same_rows_as_a_quick_one` in `crates/shard/tests/shard/retention.rs`.
