# A worker that was paused as its step returned was not told that its row had expired

**How it showed.** A solo job updated a row that was close to its `ttl`, and was stopped for 20 s as soon as `step` had returned. The row expired, the update began a new one, and nothing was raised,
for 5 of 32 workers. Found by an independent tester of [the check](expiry-in-a-cut-went-untold.md).

**The cause.** A step was dated when the cache's thread took it. After a pause, that was the time of waking.

**The fix.** A step carries the time at which its last trainer handed it over. It cost nothing more. A synchronous job of several hosts has [a file of its own](expiry-untold-under-a-waiting-step.md).

**The test.** `a_worker_that_is_paused_as_its_step_returns_...` in `crates/cache/tests/cache/expiry.rs`.
