# Salvage dropped the sound log of tables older than the last flush

**Found by** a model that tested the operator's tools. It came back when [the first fix](salvage-drops-the-log-before-damage.md) was [partly undone](salvage-invents-values.md).

**How it showed.** A server was killed in a flush, and one log record was damaged. 2,000 rows whose updates all lay before that record were missing.

**The cause.** A removal in the lost records can let the extent with a row's latest copy go. Nothing on the disk said whether there had been one, so salvage assumed so.

**The fix.** Each manifest says when each table last lost rows. A table that lost none after the sound log is replayed. Any other comes out twice: as it was flushed, and with the log as `NAME@unverified`.
Replaying on every row that has a saved copy would not do, since that copy may be an older one.

**What it cost.** A manifest takes about ten more bytes a table, and its header is encoded anew each time. Earlier builds pass over the field, so the format's number stays. Their manifests verify no older table.

**The test.** The last two in `tests/cluster/test_salvage_of_logs.py` fail without the fix. The one before them does not, since the flush has saved its update. `a_salvage_of_a_short_log_verifies_only_values_that_rows_had_at_its_end_or_later` in `crates/shard/tests/shard/extents.rs` cuts random logs short, and finds invented values in unverified tables only.
