# A shard that had forgotten which ids expired misjudged late updates

**How it showed.** A worker whose update was cut off got `UpdatesLost` although no row had expired in the cut: many had been evicted, and the push had a new id.
And it got nothing if its row had expired and another worker had made it again. The developer of the check suspected the first. A second developer showed both.

**The cause.** A shard remembers removed ids only in memory, and no more than the table has rows. Beyond that it took any removal for an expiry, if the table had ever had one, and any row for the old one.

**The fix.** A table's saved state lists when rows have expired, and from which version on rows were made afterwards (`Expiries` in `crates/shard/src/late.rs`). There are at most 32 spells, and older ones merge.
A late push is refused only if a forgotten expiry came after it was made, and one of its ids has no row or a newer one. The error says that the shard no longer knows which rows went.

**What stays.** An id that is new still raises the error then. It looks just like one whose row has gone, and to tell them apart the shard would have to keep every expired id for as long as a worker can be away.

**The cost.** A new field in a shard's header, of under 1 kB for a table that has lost rows to a `ttl`.

**The tests.** `a_shard_that_has_forgotten_which_rows_it_removed_...` and the test after it, in `crates/cache/tests/cache/expiry.rs`.
