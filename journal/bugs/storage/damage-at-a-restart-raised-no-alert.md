# Damage that a restart found raised no alert

**Found by** a review of 0.5.

**How it showed.** A server restarted with a corrupt extent and repaired it. `embank_damaged_files_total` stayed 0, so nobody learnt of the bad disk.

**The cause.** Only the scrub counted. The count was also the replica's, and went when a damaged replica was deleted.

**The fix.** The thread that owns a replica's files counts all damage that it meets, in a count of the server's.

**The test.** `test_damage_that_a_restart_finds_is_counted`, for an extent, the manifest and the log.

**What it cost.** Nothing.
