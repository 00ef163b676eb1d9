# A pause before a restore or a first limit got recurring rows evicted

**Found by** a review of 0.5.

**How it showed.** Training paused for 30 s before a checkpoint. After its restore, 200 recurring rows went within 100 steps, where they should last for 370.

**Cause.** The count of trained rows starts at the restore. An older row's age in seconds, pauses included, was turned into rows at the pace since then.

**Fix.** Such a row is idle by the whole count, and by the number of other such rows that changed after it. [The design](../../design/only-what-has-happened-ages-a-row.md) has the options.

**Cost.** A popular row that fell out of use before the restore stays longer. Ranking such a row takes one more binary search.

**Test.** `no_pause_before_a_restore_or_a_first_limit_changes_which_rows_are_evicted` in `crates/shard/tests/shard/retention.rs`.
