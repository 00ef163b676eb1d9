# A lookup served a row beyond the read bound after a late answer

**How it showed.** In a free-running job, `read` showed a version, and the lookup after it served one more than `read_bound` older.

**The cause.** After a step the cache gathers the next announced batch in advance. That gathering fixes the clock that it goes by, and may then wait
for a row. Newer news recalled only rows that had been gathered already. So a lookup took over the unfinished gathering, with its old clock.

**The fix.** A gathering that has fixed its clock and must wait counts as holding the oldest copy that this clock allows. It is recalled like
a finished one, before the newer version reaches a trainer.

**The cost.** Rows that arrive late are more often gathered again when the lookup is made, from the cache's own copies.

**The test.** `rows_that_were_being_gathered_during_a_read_keep_the_read_bound` in `crates/cache/tests/cache/early_rows.rs`.
