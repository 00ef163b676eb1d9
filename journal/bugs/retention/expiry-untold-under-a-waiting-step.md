# A young row expired under a synchronous step that was waiting to be sent

**How it showed.** A host had taken a step, and its last part waited for another host, or the host was paused. A row of that part expired, the update began a new one, and nothing was raised.
The developer of [the check](expiry-in-a-cut-went-untold.md) found it by reading the code, and another showed it.

**The cause.** A shard keeps only mature rows for a job, and those that it has been sent. Unless the connection had been lost, a part was dated by when it was built, so it never looked late.

**What was tried first:** every part got the date at which the trainers handed their step over, as all other pushes have (`85e39023`). The job then got `UpdatesLost`.
But that [ended healthy jobs](late-host-ended-a-healthy-job.md), as an independent tester of the cache found, and it was undone.

**The fix** has two halves.

- **A wait keeps the rows.** When a host hears that its round waits, which is after a second, it sends its first part again with the ids of its last (`RoundTag::unsent`). A sweep spares those as it does the round's own.
  Only telling would have let any late host end a job that uses old rows. Sending the last part early would have changed its bits, since the compact format rounds by what the peek brings.
- **What goes all the same is told,** as in a pause, in a round that is set aside, or between two primaries. A part has the date of its step, and also says for how long it waited (`PushedRows::waited_ms`).
  An expiry in that time counts only if the shard knows that it took one of the part's rows. So no new id is blamed for a wait.

**What stays open.** A row that went all the same goes untold once the shard has forgotten its id: after a restart, or after more removals than the table has rows, and 65,536 at least.
For an id that the host has not read, the shard then sees just what it sees of a new one. For the others a host could say that it had found a row. That was weighed and not built:
such a row may as well have been evicted or deleted, or have expired before the step, so healthy jobs would be ended again.

**What it cost.** Two appended fields. Under a `ttl`, a wait of over a second sends one first part twice, with 8 bytes for each id of the last, up to 4 MiB. A job whose row does expire in a pause is now ended.
The simulator's rule that a retry changes nothing leaves out the named ids, which are never logged.

**The tests.** `tests/jobs/test_late_host_under_a_ttl.py`, and `nor_does_one_that_a_waiting_host_has_named_...` in `crates/replica/tests/rounds/retention.rs`.
In `crates/cache/tests/cache/expiry.rs`, the two `a_synchronous_host_is_told_of_a_row_that_expired_while_...` for a wait and a pause, and the tests after them. `it_is_told_even_if_the_shard_has_forgotten_...` is expected to fail.
