# A reader hung in a process that was forked while another thread used it

## How it showed

The child's `refresh` or `lookup` never returned, and Ctrl-C did not end it.

## The cause

It inherited the reader's locks as held, by a thread that it did not have.

## The fix

Hooks around a fork wait until no other thread is inside a reader, and keep new calls out until it is over. They wait for deltas first, so lookups go on meanwhile.
The gates are plain counters, since a child would inherit the queue of a lock.

At first the gate was around the whole of a `refresh`. So a fork, such as a `DataLoader`'s, waited for a silent S3, deaf to Ctrl-C. One from a signal handler inside
`refresh` waited for ever if a second thread wanted to refresh too. A delta is now read with no lock held, and only the step that changes the rows is inside the gate.
That step waits for no file and runs no signal handler, and it passes over the shards that another thread has brought as far meanwhile.

## What it cost

`os.fork` waits for a delta that is being applied. Threads that refresh one reader at once may each read the same delta. `subprocess` runs no such hooks, and does not wait.

## The test

`test_a_reader_works_after_a_fork_beside_another_threads_call` and the test after it in `tests/checkpoints/test_reader_processes.py`, and the second in `crates/serving/tests/any_order.rs`.

**A fault of that fix.** A delta is now read outside the reader's lock. If another thread meanwhile applied one from another copy of the cluster, the first changed the rows and only then raised `DeltaMismatch`.
It is now compared again under the lock. The test is `a_delta_that_another_thread_makes_foreign_...` in `crates/serving/tests/any_order.rs`.
