# A failover just after a slow disk was relieved stalled two shards for 35 s

**How it showed.** `test_a_slow_disk_is_named_…` failed now and then on an overloaded machine, where a sound server was taken for dead.
Pausing one server for 1.6 s at a random moment of that test showed it in 1 of 12 runs. Nothing was lost.

**The cause.** The shards had just moved off the slow server, which still reported their copies. A failover prefers a backup that has a copy to one with a sound disk,
so it chose that server. The server deleted the copies all the same, since an earlier map had told it to. The shards then waited while it opened new ones, at 2 s a sync.

**The fix.** If the new primary has its rows, a failover does not count a copy that a server with a slow disk is about to delete. That server is still chosen if there is no other.

**What it cost.** Nothing: the copy was going anyway.

**The test.** `a_failover_does_not_pick_a_slow_disk_for_the_copies_that_it_is_about_to_delete` in `crates/placement/tests/decisions.rs`.

**The cluster test had a fault of its own.** It started `embank status` for each look, which took up to 30 s on that machine. So it missed the 14 s for which the advice stands,
or looked again after the 30 s at which the disk is tried again: 5 of 7 runs failed. It now asks a connected client for the same status.
