# A young row expired under a synchronous step that was waiting to be sent

**How it showed.** A host had taken a step, and its last part waited for another host, or the host was paused. A row of that part expired, the update began a new one, and nothing was raised.
The developer of [the check](bug-expiry-in-a-cut-went-untold.md) found it by reading the code, and another showed it.

**The cause.** A shard keeps only mature rows for a job, and those that it has been sent. Unless the connection had been lost, a part was dated by when it was built, so it never looked late.

**It is open. What was tried:** every part got the date at which the trainers handed their step over, as all other pushes have (`85e39023`, `crates/cache/src/shard/dating.rs`). The job then got `UpdatesLost`.
But that [ended healthy jobs](bug-late-host-ended-a-healthy-job.md), as an independent tester of the cache found, and it was undone.

**Left to try,** together with that date:

- A host knows that its read found no row for an id (`Found::Unwritten`). It could say so, and a shard that has forgotten which ids expired would not blame that id.
- A shard could remember the expired ids while a round is open, or pause a table's expiry before it would forget any that went since the round opened.

To stop all expiry while a round waits would keep every row of a stuck job's table beyond its `ttl`. A forecast names only urgent rows, and those go in the first part anyway.

**The tests.** The two `a_synchronous_host_is_told_of_a_row_that_expired_while_...` for a wait and a pause, in `crates/cache/tests/cache/expiry.rs`, are expected to fail.
