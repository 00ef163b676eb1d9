# After a pause, `max_rows` evicted rows that every step trained

**Found by** a model that checked a record of calls.

**How it showed.** A job with fixed leases paused for 30 s. Afterwards over half of its 200 hot rows were evicted, and rows that were seen once stayed. It took a table that turned over within one lease.

**Cause.** Eviction divides a row's idle time by the steps that a host may hold. That assumes that steps take equal times.

**Fix.** A row with 64 occurrences or more is idle for no longer than the log's entries since its last one would have taken, at the pace at which the younger half of the table was written.

The first version did so for every row that was used twice. A model that tested it found that such rows then outlasted fresh ones once training had sped up.

**Cost.** A sweep sorts its sample once more. A popular row that is out of use can stay longer, if training has sped up since.

**What stays.** Another table's entries during the pause still count, and a leased row with fewer occurrences is as exposed as before. [A later change](../../design/a-lookup-dates-its-gradient.md#eviction) covers both, where the whole table pauses.

**Test.** `one_long_step_costs_no_steady_row_its_place_...` in `crates/shard/tests/shard/retention.rs`, which failed before, and `rare_rows_go_by_their_idle_time_...`, which failed with the first version.
