# A server with a full disk hung while it opened a log

**How it showed.** After a power cut, a server with no free block never reported, and its shards stayed `lost`. It took a log that ended within 48 bytes of a block's end.

**The cause.** Opening a log writes a seal after its last record, and meant to do without on a full disk. But only the simulated disk
returned that error. The real one waited for room. So did making the first log of a replica that had none yet.

**The fix.** `Fs::write_if_room` never waits, and the seal is written with it. On a nearly full disk a new replica makes its log with its first record.

**The test.** `test_a_server_opens_its_log_on_a_disk_with_no_room_for_the_seal` in `tests/cluster/test_power_cuts.py`, and
`a_replica_that_had_no_log_yet_opens_on_a_full_disk` in `crates/store/tests/recovery.rs`.
