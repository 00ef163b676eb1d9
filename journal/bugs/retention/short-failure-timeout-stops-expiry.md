# With a short failure timeout, rows on a slow disk never expired

**How it showed.** With `--failure-timeout 0.1` and commits of 0.25 s, a shard acknowledged every update, and its idle rows outlived their `ttl` without end.
An earlier developer suspected it, and a second showed it on a replica. On real servers with a quick disk, rows under a `ttl` of 8 s went after 9.2 to 9.7 s, against 8.9 to 9.3 s by default.

**The cause.** A shard that had waited two failure timeouts for a commit counted as [out of service](outage-expires-rows.md), and the wait was taken back from its time. So each commit took back all the time that had passed.

**The fix.** A wait for a commit is an outage only from 2 s on, as it is by default (`crates/replica/src/service_time.rs`).

**What stays.** A stop of the process for longer than the failure timeout, or a lapse of its lease, is an outage and ages no row. With 0.1 s a busy machine has many of those.

**The cost.** With a short failure timeout, up to 2 s of a stalled disk may count towards a row's age.

**The test.** `a_short_failure_timeout_does_not_keep_rows_from_ageing_on_a_slow_disk` in `crates/replica/tests/rounds/retention.rs`.
