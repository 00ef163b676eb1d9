# A young row expired under a synchronous step that was waiting to be sent

**How it showed.** A host had taken a step, and its last part waited for another host, or the host was paused. A row of that part expired, the update began a new one, and nothing was raised.
The developer of [the check](bug-expiry-in-a-cut-went-untold.md) found it by reading the code, and another showed it.

**The cause.** A shard keeps only mature rows for a job, and those that it has been sent. Unless the connection had been lost, a part was dated by when it was built, so it never looked late.

**The fix.** Every part has the date at which the trainers handed their step over, as all other pushes have (`crates/cache/src/shard/dating.rs`). The job gets `UpdatesLost`.

The row is not kept. A forecast names only urgent rows, and those go in the first part anyway. To stop all expiry while a round waits would keep every row of a stuck job's table beyond its `ttl`. Neither was built.

**The cost.** A wait or a pause of over a sixteenth of `ttl` within a step ends the job, if a row of that step expires in it. Under a `ttl` of less than 64 s it takes a minute too. A pause between steps does not.

**The test.** `a_synchronous_host_is_told_of_a_row_that_expired_before_it_could_send_...` in `crates/cache/tests/cache/expiry.rs`.
