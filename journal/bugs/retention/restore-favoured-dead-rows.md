# After a restore, eviction took rows in use before ones that had long been dead

**Found by** a tester, who attacked an earlier fix.

**How it showed.** 4,000 once popular rows had been idle for a million updates. After a restore, 2,600 rows that had just been trained were evicted, and none of those. 0.5 did not have this bug: [a fix](pause-before-a-restore-evicts-rows.md) brought it.

**Cause.** That fix counted only the rows that changed later, which is at most the table's size. Divided by a popular row's occurrences, it was less than a new row's idleness.

**Fix.** A checkpoint keeps the first shard's counts of training, by the ages of the rows, and a restore gives each shard its part. The rank remains as a lower bound.

**Cost.** A manifest has up to about a hundred pairs of numbers for each table with a `max_rows`. A first limit has no counts, and nor has a checkpoint of an earlier release, so those still favour such rows.

**Test.** `rows_that_were_popular_long_ago_go_before_new_ones_after_any_number_of_restores` in `crates/shard/tests/shard/retention.rs`.
