# Rows from before a `ttl` was set grew young at a restore

**How it showed.** A table was checkpointed, got a `ttl`, and was checkpointed again. Restored, its unchanged rows lived a whole `ttl` more.

**The cause.** Only tables with a retention had their rows dated, and the second checkpoint shared the first one's files.

**The fix.** Every checkpoint dates all rows. One from an earlier release, which has no `lags_ms`, is not built upon.

**The cost.** The first checkpoint after the upgrade is a full one.

**The tests.** `test_ages_outlive_a_chain_of_checkpoints_...` in `tests/checkpoints/test_retention_restored.py`.
