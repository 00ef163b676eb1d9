# An oversized step of a free-running host brought no warning

**How it showed.** One of 64 free-running hosts handed over 1.3 MB for a shard, where its share is 512 KiB. The excess took optimizer steps of its own, and `oversized_rounds` stayed 0.

**The cause.** `push_rest` counted it only in a synchronous job.

**The fix.** It is counted in both, which brings the `StalenessWarning`. A free-running job is not ended, since it was never exact.

**The test.** `test_a_free_running_host_is_warned_of_a_step_beyond_its_share` in `tests/jobs/test_large_steps.py`.
