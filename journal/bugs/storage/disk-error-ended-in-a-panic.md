# A disk error often ended in a panic

**How it showed.** After "the disk failed, so the server stops" came a panic, "a disk thread outlives its queue". No data was harmed.

**The cause.** The disk's thread dropped its queue when it met the error. Until the process had ended, other threads still sent to it.

**The fix.** The queue lives until the process ends.

**The test.** `test_a_failed_sync_stops_the_server_without_a_panic_and_costs_no_update` in `tests/cluster/test_power_cuts.py`.
