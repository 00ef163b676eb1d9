# A server that was out of memory kept its copies, though others had room

**Found by** a review of 0.5, in this journal's list of gaps.

**How it showed.** By reading only: with shards of unequal size, one server could refuse writes for good beside others with memory to spare.

**The cause.** Copies moved only to even out their counts.

**The fix.** A server with under a fortieth of its memory left gives one copy at a time, by a learner, to any server that has room for it.

**The test.** `a_server_that_is_out_of_memory_gives_one_copy_at_a_time_though_the_counts_are_even`.

**What it cost.** One more copy of a shard. Counts are still what is evened out, so a smaller shard may move back.
