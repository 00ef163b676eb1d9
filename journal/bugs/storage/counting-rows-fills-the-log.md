# A worker could fill the log by counting rows

**How it showed.** Each `table_stats` call added an empty entry to the log of every shard, with a sync on both holders, even on a full disk. The workers' token may make that call.

**The cause.** The primary proved that it was still the primary by committing an entry.

**The fix.** It asks its backup, as for an exact read (`Replica::confirm`). So the call does not wait behind writes either.

**What it cost.** Nothing.

**The test.** `test_counting_rows_puts_nothing_in_the_log` in `tests/cluster/test_bounded_tables.py`, and `a_primary_confirms_itself_...` in `crates/replica/tests/rounds/retention.rs`.
