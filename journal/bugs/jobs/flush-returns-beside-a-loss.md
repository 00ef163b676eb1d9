# A flush returned normally although the updates that it waited for were lost

**How it showed.** Two threads flushed at once, or one flushed while another closed, and the shard refused the updates. One call raised `UpdatesLost`. The other returned as if all were saved.

**The cause.** A loss is reported once, to the first call that finds it. A call that had been waiting for the same updates then found nothing pending and nothing to report.

**The fix.** The group numbers its reports. A flush, drain, overwrite or close fails if its trainer was told of a loss in one of its tables after it began.
Its `UpdatesLost` has counts of 0, so every update is still counted once. A call that begins after the report succeeds, as before: that is how a trainer goes on.

**The test.** `a_call_that_waits_for_lost_updates_fails_though_another_call_has_reported_them` in `crates/cache/tests/cache/outages.rs`, and
`test_a_flush_and_a_close_that_wait_for_the_same_lost_updates_both_raise` in `tests/jobs/test_accounting.py`.
