# A planned regroup stranded the slower host

**Found by** a model that tested the cache.

**How it showed.** Its next lookup waited out the timeout for a host that had moved on, and raised a plain `Unavailable` on every repeat.

**Cause.** A shard took only a host whose connection had ended for gone.

**Fix.** A host has also gone from a term once it withdraws its part, or sends one of another term.

**Cost.** A primary remembers a seat for each term, and at most 4,096 that have ended.

**Test.** `test_a_host_that_has_regrouped_is_missed_by_a_slower_one` in `tests/jobs/test_members.py`.
