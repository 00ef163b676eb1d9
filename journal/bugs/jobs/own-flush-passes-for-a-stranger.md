# A job's own flush can pass for a stranger's write

Found by an independent tester. It is open.

**How it shows.** Four synchronous hosts end with a flush or a close, and no drain. One evaluates half a second later, and at its close is warned that "someone else is writing it too". No row is wrong.

**The cause.** A host takes any rise of a table's clock beyond its job's rounds for a stranger's (`crates/cache/src/shard/state.rs`). What other hosts flush outside a round raises it just so.

**Why it stays.** To tell them apart, a shard would have to count a job's plain pushes and say so in its answers, which changes two formats. Ignoring rises after a host's last step would hide real strangers. Neither was built.
The warning now names this cause and the remedy, which is `drain()`.

**The test.** `test_a_job_whose_other_hosts_flush_is_not_taken_for_written_by_a_stranger` in `tests/jobs/test_mistakes.py` is expected to fail.
