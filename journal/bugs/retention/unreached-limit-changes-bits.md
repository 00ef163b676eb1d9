# A `max_rows` that removed nothing changed a synchronous job's bits

**How it showed.** Under `adaptive=False`, a job whose table got or lost a limit of a million rows, and never had more than a few thousand, ended on other bits than one whose table did not.
For a while this was counted as a seventh unrepeatable event, which made guarantee 10 weaker than it had been.

**The cause.** [An earlier fix](fixed-leases-get-rows-evicted.md) shortened fixed leases for as long as a table had a limit. A change of the limit reaches each shard at no particular step.

**The fix.** Whether leases are short is now a part of the table's history on each shard, which checkpoints keep, and no change of the limit touches it.
They are short from the start if the table is created with a limit. Otherwise they become so, for good, by a log entry that begins the shard's first eviction. Evictions were never repeatable.

**What it cost.** If such a table gets its limit later, each shard's first eviction begins 2 to 4 s after the limit is exceeded, in which a job's hosts send what they hold, and the table grows.
With 600 new ids a step and a limit of 10,000, it reached 232,000 rows once, and no row in use was evicted.
Leases stay short after a limit is lifted. Rounds have new rules, and those of older logs are replayed as they were applied.

**The tests.** `test_setting_or_lifting_a_limit_that_is_never_reached_changes_no_bit` in `tests/jobs/test_synchronous.py`, `fixed_leases_are_shortened_once_...` in `crates/replica/tests/rounds/retention.rs`,
and `a_limit_changes_no_round_unless_...` in `crates/shard/tests/shard/retention.rs`.

**A fault of that fix.** At the first eviction, each host of a synchronous job took what the others sent for a stranger's write, and gave a false `StalenessWarning`. Now a host counts no `foreign_writes` from when it hears of
the short leases until rows have gone or the limit is lifted. It still counts an unrepeatable event. The test is `what_other_hosts_send_before_a_first_eviction_...` in `crates/cache/tests/cache/copies.rs`.
