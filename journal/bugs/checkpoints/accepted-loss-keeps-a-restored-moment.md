# An accepted loss left a restored table's moment as it was

**Found by** a model that tested the operator's tools.

**How it showed.** A roll-back took a frozen table for unchanged, and the job went on without a third of its rows.

**Cause.** A restore or import gave the whole moment to shard 0, so any other added as much to the sum as an empty one.

**Fix.** Every shard gets a share (`Moment::share`).

**Cost.** An import makes one more request to each shard. Tables that 0.3 loaded needed [another fix](upgraded-table-keeps-its-moment.md).

**Test.** `test_the_loss_of_any_shard_changes_the_moment_of_a_loaded_table` in `tests/checkpoints/test_moments.py`.
