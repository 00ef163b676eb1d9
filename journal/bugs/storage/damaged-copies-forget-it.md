# Two large damaged copies forgot their damage before they were mended

**Found by** a model that tested [the fix for two damaged copies](two-damaged-copies.md).

**How it showed.** Reading the shard took 20 s. The warnings went, nothing was mended, and after a restart the shard was `lost`.

**The cause.** A holder counted as damaged for 5 s after a failed read, and did not read again by itself once its partner was damaged too. It then ignored the partner's answer.

**The fix.** It is damaged for as long as any row's latest read has failed, and tries again each second if it has any partner.

**What it cost.** Two holders that lack the same row log that each second, and go on proofreading, until the table is dropped.

**The test.** `test_damaged_copies_remember_it_though_nobody_needs_the_row` in `tests/cluster/test_rows_on_disk.py`. Only its case with one server fails without the fix.
`damaged_copies_mend_each_other_however_long_a_proofreading_takes` in `crates/replica/tests/pair.rs` has the slow proofreading, on a simulated clock, and was seen failing without the fix.
