# Large rounds made each primary in turn pass for slow

**Found by** a review of 0.5.

**How it showed.** With three holders, one shard's round of 51 MB took 7 s to reach its followers. Its healthy primary was relieved, the round was sent again, and the next primary fared alike.

**The cause.** Lateness counts against a server that has some with two partners, and one entry gave it two. The usual wait was that of a heartbeat.

**The fix.** The followers of one shard count as one partner. No wait for an entry that travels in fragments is timed, on a link or on a disk.

**The tests.** `long_waits_for_both_followers_of_one_shard_do_not_make_its_primary_slow` and `only_waits_after_the_last_large_entry_are_timed`.

**What it cost.** A slow server is not found by shards whose every round has over 32 MiB, nor a bad link by a primary's only shard.
