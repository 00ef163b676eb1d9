# With over 32 batches of a table in hand, a job did not repeat and a client leaked

**How it showed.** Two runs of a synchronous job with 12 lookups a step, each announced two steps ahead, were served other rows, and `unrepeatable_events` stayed 0. Without a job,
`prefetch_many` of 39 batches of one table made the process grow without end.

**The cause.** A trainer's 33rd batch released its oldest at once. In a job, whether those rows were read again then depended on what the host's other trainers had pinned at that moment.
Without a job, the release was sent before the order that pinned the same batch.

**The fix.** Only the release of an announced batch matters: its rows were read ahead, and a second read finds newer ones. Any other is read again with the same result.
So a synchronous job keeps what was announced until its step. Some bound is needed, since a trainer may announce for ever and never step. Beyond 32 batches of a table and its share
of half of `bytes`, further announcements are ignored. That follows from the trainer's own calls: a step's room is free once this trainer has handed it over, whether or not the others have.
Without a job, a batch that is released already is no longer prefetched.

A first fix released the oldest batch beyond that room, and counted an unrepeatable event. That made the promise weaker, and 10 of 25 random settings with small caches still gave other bits.

**The cost.** Such a job pins more rows, and gives other bits than it did. A lookup whose announcement was ignored waits for its rows. Logs and checkpoints are read as before.

**The test.** `tests/jobs/test_many_batches.py`, `test_many_announced_batches_of_one_table_stay_within_the_caches_bytes` in `tests/cache/test_memory.py`, and
the two tests of a job that never steps in `crates/cache/tests/cache/memory.rs`.
