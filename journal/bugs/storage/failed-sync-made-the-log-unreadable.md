# One failed sync left a shard with one copy `lost`

**How it showed.** A sync failed and the server stopped. After each restart it logged "cannot be read: Input/output error", and counted the
replica as empty. Only the bytes of the failed append were unreadable, and only until the disk was mounted again.

**The cause.** The server dropped the failed pages from memory, but left the file at its new length. ext4 gives an error for such blocks.

**The fix.** After a failed sync the log is cut back to its last synced record, and no pages are dropped. A server that is about to stop waits up to
half a second for its other replicas to do the same. If it is killed sooner, the pages are still in memory, and the restart
[writes them again](failed-sync-trusted-after-restart.md).

A server that was killed in its failing sync, and whose pages were evicted before it restarted, still met the error. Taking every read error at the log's end for a torn write could lose
acknowledged updates in silence, since a bad sector takes the seal along with the records. So a small file, `unsynced`, now says which bytes were written after the last sync. It is written before each
append and after each sync, and never synced. A restart cuts off what it cannot read within those bytes, unless a later header says that they were synced. Any other read error is damage.

At first the note was trusted after a power cut too. One that the kernel had written back in mid-commit then excused a bad sector under records that were acknowledged later, and the log was cut in silence.
It now counts only in the boot and the folder that wrote it. A disk that is torn away and mounted again leaves such a note without a reboot, so it also names the mounting.
The kernel tells of that for ext4 and XFS. Elsewhere, and without `/sys`, the mount's own id stands in, if the kernel never reuses one. Failing that, the note excuses nothing.

**Still open.** On such a system the restart takes those bytes for damage, and keeps the files, which can be read once the disk is mounted again. A restart there sees the same note and the same error in two cases:
a failed write, and a bad sector under acknowledged records after the disk was torn away. Cutting the log would lose those in silence, so it errs to damage. A mount's ordinary id does not help, since the next mount usually gets the same.
`and_so_it_is_on_a_system_that_does_not_tell_of_its_mounts` shows it.

**What it cost.** A server whose disk has failed may take half a second longer to stop. Each commit takes two more writes of 40 bytes or less to the page cache, and no more syncs.

**The test.** `a_failed_sync_leaves_nothing_in_the_log_that_cannot_be_read`, `a_log_is_sound_though_a_failed_syncs_pages_...`, `a_note_from_before_a_power_cut_...` and `a_bad_sector_under_...` in `crates/store/tests/recovery.rs`, and `a_disk_that_is_mounted_again_...` in `crates/store/src/fs/real.rs`.
