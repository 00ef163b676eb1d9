# The status counted a copy that had not been read

**Found by** a review of 0.5.

**How it showed.** A server restarted with one damaged extent. While it read its rows, the status said that one loss was tolerated, and that loss then lost the shard. A restarted archive was counted until the daily scrub.

**The cause.** `losses_tolerated` took every replica that was loading for a whole one.

**The fix.** A replica reports that its rows are *unread* from its start until it has read them all, and such a copy does not count. A restarted archive reads its base through once.
Counting only what is ready would have been simpler, but the count would then dip whenever a sound archive loads, as each does about once a week.

**The tests.** `a_copy_that_was_found_at_a_start_counts_only_once_it_has_been_read` and `a_restarted_archive_reads_its_base_before_it_counts_as_a_copy`.

**What it cost.** A restart reads half as much again from the disk in a cluster with archives. No shard waits for that.
