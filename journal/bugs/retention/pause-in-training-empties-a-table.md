# A pause in training emptied a table with a `ttl`

**Found by** a model that tested the documented limits.

**How it showed.** A job came back after three `ttl`, and trained from initial values with no error.

**Cause.** Rows aged whenever their shard was in service.

**Fix.** Rows age by their table's training time (`shard/src/retention/pauses.rs`). Each tick names the tables that no host has trained. Old ticks name none, so old logs replay as before.

**Cost.** A field in ticks, headers and requests, and up to 64 remembered pauses for each table and shard. An idle table no longer shrinks.

**Test.** `test_only_the_tables_that_are_trained_age_and_those_on_every_shard` in `tests/jobs/test_pauses_in_training.py`.
