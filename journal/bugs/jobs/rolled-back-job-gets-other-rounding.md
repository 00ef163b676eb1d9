# A job that rolled back after a late `min_count` got other bits

**How it showed.** A table got its `min_count` after `convert`. The job that rolled back ended with other rows than the one that went on, except on the `f32` wire.

**The cause.** Turning admission on, like any removal, makes new rows start their versions at the next multiple of 2^36. A restore does not keep that, and the version seeded the rounding of lookups.

**The fix.** The seed is the row's count of steps, `version % 2**36`.

**The cost.** A table that has lost rows, or got its `min_count` late, is rounded with other noise than before.

**The tests.** `tests/checkpoints/test_same_bits_restored.py`, and `a_row_is_rounded_alike_...` in `crates/shard/tests/shard/retention.rs`.
