# With over 32 batches of a table in hand, a job did not repeat and a client leaked

**How it showed.** Two runs of a synchronous job with 12 lookups a step, each announced two steps ahead, were served other rows, and `unrepeatable_events` stayed 0. Without a job,
`prefetch_many` of 39 batches of one table made the process grow without end.

**The cause.** A trainer's 33rd batch released its oldest at once. In a job, whether those rows were read again then depended on what the host's other trainers had pinned at that moment.
Without a job, the release was sent before the order that pinned the same batch.

**The fix.** A synchronous job keeps older batches too, as long as they fit in the trainer's share of half of `bytes`, which is what rows that only pass through may take. Some bound is needed, since a trainer
may look up for ever and never step. Each batch that it forces out counts as an unrepeatable event. A batch that is released already is no longer prefetched.

Serving the excess by exact reads would repeat without a bound. It was not built, since a later lookup could then be served an older version from the cache.

**The cost.** Such a job pins more rows, and gives other bits than it did. Logs and checkpoints are read as before.

**The test.** `tests/jobs/test_many_batches.py`, `test_many_announced_batches_of_one_table_stay_within_the_caches_bytes` in `tests/cache/test_memory.py`, and
`a_synchronous_job_that_looks_up_and_never_steps_lets_go_of_its_batches` in `crates/cache`.
