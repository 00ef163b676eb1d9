# A program that filled the disk during a removal left no room for the next

**How it showed.** A table was dropped on a full or nearly full disk, and another program then took every free byte. A second drop waited for good, though that program had stopped.
Found by the developer of [the fix before](second-drop-found-no-room.md), who left it as a known issue.

**The cause.** For a removal the server gave up all the room that it held, until it took writes again. Room that is free is anyone's. After a drop that freed too little, that state had no end.

**The fix.** The room is no longer given up, but *lent*. While it is, a replica's disk counts it as free (`Lender` in `store/src/fs/real.rs`), and a write that finds the disk full is given what it needs and 64 KiB more.
So the server's own work has just the room that it had before, and another program finds next to nothing. What the removal frees is taken back at the next look, but for 1 MiB.
The states of `HeldRoom` are the same, with *lent* for *given up*.

A second, smaller room for the next drop was not built: the third drop would have had the same bug.

**What stays.** A program that is still writing takes what a compaction gives back before the server next looks, so it can wear the room down. In the model, one that took every free byte for up to 4.5 s
left the next removal stuck in 2 of 300 seeds. One that filled the disk once did so in none of 600.
On a real disk it can also take the room for a block between its release and the server's write. With a reserve of 4 MiB and a program that retried without pause during the flush, 7 of 12 runs were stuck,
with too little left for the blocks that were queued. A first version of the test below met that once, so it now waits for each flush. No call hands blocks from one file to another,
so only writing extents into the held file itself would close this. The runbook says to stop such a program first, and it stays in the [known issues](../../../docs/reference/known-issues.md).

**What it cost.** On a disk with no byte free, each write of a removal fails once before it succeeds. No format changed.

**A suspicion that did not hold:** that a drop makes no room if both holders' disks lose their last byte before any log has had to wait. It made room before this fix too, with two servers and with three.
`test_and_a_drop_when_no_holder_has_a_byte_free` keeps that so.

**The tests.** `a_drop_makes_room_after_the_disk_filled_during_an_earlier_one` and the two after it in `crates/replica/tests/shared_disk.rs`, whose model of a server now lends too. The last is expected to fail.
On a real disk, `test_and_though_it_fills_again_after_a_drop_that_freed_too_little` in `tests/cluster/test_full.py`.

## Four seeds that waited in vain

Seeds 2056, 1000361, 1001896 and 1002296 of `a_removal_leads_back_to_writes_however_the_disk_filled_and_however_often` failed, outside its usual range.
In each, the other program has left the server 143 to 228 kB in all, under a reserve of 524 kB, so no removal could lead back to writes. A flush that would free no log
is rightly kept from the last of the room, but its shard went on telling the server that a compaction was at work, for which the server keeps room from writes.
A shard whose disk refuses such a flush, and that has nothing to compact, now claims no room. The four seeds are pinned, and the test is otherwise unchanged.
