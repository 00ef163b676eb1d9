# Large free-running steps time out

**Open. Found by** the script of an earlier bug, in which such steps stopped their shard for good.

**How it shows.** Two hosts each take five steps of 1.2 million new ids on one shard, under a `min_count`. With a timeout of 30 s they end with `UpdatesLost`, also on a release build and a quiet machine. The shard goes on serving.

**Cause.** Not traced. With one copy the job ends well after 31 s.

**Tried.** A storm of resends behind it was fixed, which was not enough.

**Test.** `tests/known_issues/cases/jobs/large_free_running_steps_time_out.py`, which is expected to fail.
