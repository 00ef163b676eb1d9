# After one loss, archives were loaded without the memory for them

**Found by** a review of 0.5.

**How it showed.** Three servers with archives were 88% full, and one stopped. The others passed `--memory` within a second and refused all writes, or were killed for memory at each restart.

**The cause.** A repair asked only the backup for room, so the cheapest pair had the archive as its primary. The next repair swapped the two, and took the archive's room for reserved, since it was a member.
There were four more ways to load one unasked: a recall as the backup, a recall as a full third copy, a timer in an archive that leads, and a start under a saved map that no longer names the server.

**The fix.** Room goes by what a server reports, and by the size that the shard last had in memory. An archive without room stands in as the backup as it is, and goes back to being the third holder when a full copy arrives.
The timer is gone. A copy that no map names stops loading once the budget is spent.

**The tests.** `an_archive_without_the_memory_for_its_rows_stands_in_as_it_is` and `a_server_that_starts_keeps_no_more_unwanted_copies_in_memory_than_fit` in `testing/sim/tests/sim/no_room.rs`.

**What it cost.** Such a shard is `degraded`, and a second loss makes it wait for the archive to load.
