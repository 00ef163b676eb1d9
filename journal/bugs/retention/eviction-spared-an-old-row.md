# A large eviction spared some of the oldest rows

**Found by** one failure of `test_an_eviction_takes_the_oldest_rows_though_they_are_on_disk` on a busy machine. A model that fixed the store reproduced it.

**How it showed.** A table of 100,000 rows was limited to half. With the backup paused again and again, 2 runs of 7 kept a row of the oldest third.

**The cause.** A sweep draws its line from a sample, and stops once it has enough victims. About every second line has too many rows beyond it, and then those that the walk comes to last stay, however old. A row that moves during the sweep can come last.

**The fix.** A sweep that is to take over a quarter of a sampled table draws its line a twelfth of the rows short, which is ten times the sample's standard error. It takes all rows beyond that line. The table is still over its limit, so another sweep follows.

**What it cost.** A large eviction takes two sweeps or more. The last one can still spare a few of the oldest quarter of the rows that were left.

**The test.** `a_large_eviction_takes_the_oldest_rows_though_it_comes_to_them_last` in `crates/shard/tests/shard/retention.rs`. Without the fix it kept 83 of the oldest 1,000 rows.
