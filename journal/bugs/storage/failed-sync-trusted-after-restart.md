# After a brief disk error, the next power cut lost a shard

**How it showed.** The syncs of several shards failed together, and the server stopped, as it should. It was restarted, and acknowledged more
updates. After the next reboot a log was "synced but corrupt", and a shard with one copy was lost. Seen on ext4 over a thin device that was full for a moment.

**The cause.** Linux marks pages clean when writing them fails, and says so once. The server dropped those pages, but only in threads that
lived long enough. The next process read the other records from the page cache, and its sync succeeded with nothing to write.

**The fix.** A restart no longer relies on the last process. If the newest log file has records that no seal covers, it is copied to a new file, which is
synced and renamed. The records cannot simply be cut off, since a power cut may have taken only their seal. A disk with no room for the copy
has them written again in place, and then read back from the disk itself.

**What it cost.** After a crash or a power cut, each replica writes up to one log file, about 32 MiB, before it opens. A clean stop costs nothing.

**The test.** `records_whose_sync_failed_are_durable_once_a_restart_has_found_them` and `no_error_in_a_restart_costs_a_synced_record_whose_seal_was_lost` in
`crates/store/tests/recovery.rs`. The simulated disk now fails a sync as Linux does, so the simulator's failing disks meet this too.
