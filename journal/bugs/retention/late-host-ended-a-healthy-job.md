# A late host ended a synchronous job that had lost nothing

**How it showed.** Found by an independent tester of the cache, as a regression of `85e39023`, in 5 of 5 runs. Two hosts prefetched under a `ttl` of 64 s. One was 27 s late for a step, while 200,000 rows expired that the job never used.
The other got `UpdatesLost`, and the job ended. No fault was needed.

**The cause.** A host's last part waits for its peek, which needs the other host's first part. That commit dated the part by when its step was given, so it looked late. It had a new id, and the shard had forgotten
which ids had expired, so it blamed any id without a row. [`spared_through`](failover-blamed-a-waiting-step.md) does not cover a part that has not been sent.

**The fix.** That part of the commit is undone. A synchronous host that was not cut off dates each half of a step by when it sends it (`begin_half` in `crates/cache/src/shard/dating.rs`).

**What it cost.** [The bug that the commit fixed](expiry-untold-under-a-waiting-step.md) was open again, until a second fix.

**The test.** `a_late_host_does_not_end_a_job_...` in `crates/cache/tests/cache/expiry.rs`.
