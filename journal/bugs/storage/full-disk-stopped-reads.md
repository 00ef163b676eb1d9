# A shard stopped answering reads two seconds after its primary's disk filled

**How it showed.** On a slow machine `test_a_disk_that_something_else_fills_to_the_last_byte` waited two minutes for a read. It usually reads within two seconds of the disk filling, and so had passed.
The runbook says that a full server goes on answering reads, and that a shard whose rows fit nowhere else stays where it is.

**The cause.** A disk that stays full for two seconds is relieved. With no other server that had room, the cheapest pair was the same two holders with their roles swapped. That freed nothing, but it began an epoch,
and a new epoch serves only once both holders have logged its first entry. A log that was waiting for room never did. After 8 s that wait also counted as a stalled disk, with the same result.

**The fix.** A pair's cost counts its full disks, whatever their roles, so a swap is no cheaper than staying. A log that waits on a full disk does not count as stalled.
With both holders full and room on a third server, one of them still had to stay in the new pair. So a pair that serves is no longer left for one with a log that has waited a second for room.

**What it cost.** A full server that nobody can relieve keeps its primaries.

**The tests.** `a_full_disk_that_nobody_can_relieve_begins_no_epoch` and `no_epoch_is_begun_with_a_log_that_waits_for_room_though_a_third_server_has_some` in `crates/placement/tests/decisions.rs`, and `test_reads_go_on_while_a_log_waits_for_room_that_no_other_server_has` in `tests/cluster/test_full.py`.
