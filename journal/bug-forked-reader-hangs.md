# A reader hung in a process that was forked while another thread used it

## How it showed

The child's `refresh` or `lookup` never returned, and Ctrl-C did not end it.

## The cause

It inherited the reader's locks as held, by a thread that it did not have.

## The fix

Hooks around a fork wait until no other thread is inside a reader, and keep new calls out until it is over. They wait for deltas first, so lookups go on meanwhile.
The gates are plain counters, since a child would inherit the queue of a lock.

## What it cost

`os.fork` waits for a `refresh` that is under way. `subprocess` runs no such hooks, and does not wait.

## The test

`test_a_reader_works_after_a_fork_beside_another_threads_call` in `tests/checkpoints/test_reader_processes.py`.
