# A row expired untold while its call waited to be accepted

Found by an independent tester. It is partly fixed.

**How it showed.** Under a `ttl` of 64 s, one host was 28 s late for step 19. The other looked up batch 20 and called `step()`, which waited for that. 20 of its rows expired meanwhile and started afresh, and nothing was raised.

**The cause.** A step was dated by when its host took it, and only an open round's ids are spared.

**The fix.** In a synchronous job of several hosts, a step whose calls waited for a second or more has the date of the last of them (`crates/cache/src/shard/dating.rs`). The host counts from an answer that it had before that call.
The time counts as [a wait](expiry-untold-under-a-waiting-step.md), so no new id is blamed for it. The rows are not kept: the shards' side of the cache has not seen the step, which may yet be given up.

**What it cost.** Such a job is now ended with `UpdatesLost`. A lost connection before that step is delivered can bring [the false alarm](failover-in-a-wait-ends-a-job.md) for its wait too, as that tester showed. In a step with no lookup, an outage during the wait can blame rows that expired before the call. No format has changed.

**What stays open.**

- A row whose id the shard has forgotten. It looks like a new id, and blaming those [ended healthy jobs](late-host-ended-a-healthy-job.md).
- A trainer's row that expires while another trainer of its host is late. A push has one date, and that of the first call would blame the late trainer's rows, which went before their update. This was weighed and not built.
- A call that times out and is repeated, as a second tester showed: each call has its own date. So the fix acts only where a sixteenth of `ttl` is less than `timeout`. Keeping the first date would blame a trainer that has computed new gradients since.
- By reading, a blocked call of any other worker. Its pushes mix the updates of many steps, and cannot excuse one's wait. This was not built either.

**The tests.** `a_synchronous_host_is_told_of_a_row_that_expired_while_its_call_waited_for_the_step_before` in `crates/cache/tests/cache/expiry.rs`, and the three after it, of which two are expected to fail.
