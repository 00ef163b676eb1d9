# An outside write in a run's last second brings no warning

**How it showed.** An independent tester had another client update a job's cached rows within a second of the job's end. `foreign_writes` stayed 0, and neither `drain` nor `close` warned.

**The cause.** A cache sees others' writes by the table's clock, which comes only with the answer to a read. A drain or a close makes none.

**Why it is open.** No fix was built. Asking every shard at the end would have `drain` and `close` wait for shards to which they owe nothing, and so fail in an outage that they now pass, unless that wait had a timer of its own.
A clock in each acknowledgement would change the protocol. Both were judged too much risk for a warning that comes when the training is over.

**The test.** `test_a_run_whose_last_lookups_were_all_cached_is_warned`, in `tests/jobs/test_mistakes.py`, is expected to fail.
