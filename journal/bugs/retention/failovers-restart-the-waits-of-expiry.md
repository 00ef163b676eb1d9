# Rows outlived their `ttl` for as long as primaries kept changing

**Found by** a review of 0.5.

**How it showed.** A worker of another table was killed, and the servers were restarted in turn. A row under `ttl=8` was still there after 40 s of training. A hung host had the same effect, by reading.

**Cause.** A new primary waits for every writer that it inherits. Only a silence of two minutes was in the log, and a standstill never was, so each primary began both waits again.

**Fix.** A new primary logs the silence of each inherited writer that it has missed for a second, and any primary does once half of its patience is used. It logs at once that such a writer is back. A host that stands still names a position of the log that it has heard since, which dates that for any primary.

**Cost.** On a shard with a `ttl`, a failover logs up to two small entries for each writer, and the primary looks over its writers once a second. The first failover in a silence can still forget half of the wait, since nothing was logged by then.

**Test.** The three tests from `no_failover_restarts_the_wait_for_a_silent_host_however_soon_it_follows_the_last` on, in `crates/replica/tests/rounds/watermarks.rs`.
