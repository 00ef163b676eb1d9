# A save waited for a host that had flushed its window

**Found by** a review of 0.5.

**How it showed.** Two hosts trained a few rows in windows on eight shards, and both flushed. One closed the job, and its save failed at the timeout for the other's gradients.

**Cause.** A shard counts a host in windows as a holder until a plain push says otherwise. A shard for which the flush had nothing got no such push.

**Fix.** It gets an empty one, and the flush waits for it.

**Cost.** One small push for each such shard, in a flush in windows.

**Test.** `test_a_host_that_has_flushed_is_named_as_a_holder_again_before_any_shards_turn` in `tests/jobs/test_windows.py`.
