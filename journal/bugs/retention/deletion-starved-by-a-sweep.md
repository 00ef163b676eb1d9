# A `delete` that met a long eviction stopped all writes of its shard

**How it showed.** As late lookups and flushes in the audit. In a test, one update of another table waited while 27,923 of 27,936 rows were evicted.

**The cause.** A deletion is logged only once all of the log is applied, and everything waits behind it. A sweep's removals need the same, and the sweep always got there first. Other jobs' rounds could too.

**The fix.** They take turns. A deletion at the head of the queue goes next, unless the last write was a deletion too.

**What it cost.** A sweep or a round may wait for one commit more.

**The test.** `test_other_tables_take_updates_while_a_deletion_meets_a_long_eviction` in `tests/cluster/test_bounded_tables.py`, and `crates/replica/tests/rounds/turns.rs` for rounds.
