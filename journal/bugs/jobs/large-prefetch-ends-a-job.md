# A large prefetch ended a synchronous job

**How it showed.** With `steps_ahead=2` and about 67,000 new rows for one shard, every host got `JobEnded: the read is too large`.

**The cause.** A host cuts a read into pieces whose rows fill an answer. The shard added the marks of the host's forecast before it compared the size with that limit.

**The fix.** The limit applies to the rows, which is all that a host can know. The memory that is set aside for the reply includes the marks.

**The test.** `tests/jobs/test_large_steps.py`.
