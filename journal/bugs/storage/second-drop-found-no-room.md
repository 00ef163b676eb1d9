# A drop made no room on a disk that had filled again soon after an earlier drop

**How it showed.** `test_and_though_another_tables_new_rows_in_the_log_outgrow_the_reserve` failed in its second turn. A copy of it failed in 2 of 126 runs, since it takes a machine that is quick.
The stuck server had no byte free and held no room, so it could not even store the map with the drop.

**The cause.** [The last fix](full-disk-stayed-full.md) had a replica ask for the held room until its drop was cleared, in case its own compaction filled the disk. Writes resumed before that,
and the rest of the flush went on at the gentle pace of a disk with room. If another program filled the disk in that third of a second, the server gave the room up to it.

**The fix.** A server cannot tell who has filled its disk, so it now sees to it that a removal's own work cannot. `HeldRoom` in `crates/replica` has three states.
*Left* is what would be free if no room were held, less the room that is wanted. *Lowest* is that, less one compaction for each replica that has anything to save or to evict.

| State | The room | Writes | Until |
|---|---|---|---|
| Held | held | if left exceeds the reserve | a drop or a new retention, in the map or in a replica's rows, while lowest is at most the reserve |
| At risk | held | taken | left is at most the reserve (given up), or lowest exceeds it (held) |
| Given up | none | refused | lowest exceeds the reserve |

A retention goes the same way as a drop, and so does a shard that comes to either late. `table.delete` does not get the room: jobs delete as a matter of course, and would hand it to whatever is filling the disk.

**Two more causes** were found by a new test, which runs up to twenty shards on one small disk in an order that a seed decides. Both left every shard halfway through a compaction, for good.

- A refused save counted any manifest as room that comes back. One that only ends an extent gives none, so shards got into the last quarter of the reserve with work that did not fit. The saver now says which manifests free something.
- Any shard could use that quarter while its own work fitted, so together they went on until the last of them only just fitted. A few entries of the log, or two threads that saw the same free bytes, then stopped that one too.
  Now they take turns (`SharedReserve`), and work that has begun may use the log's part. Of 1,000 seeds with 8 to 24 shards, 30 were stuck before this and none after.

A third came from writing down the argument below. A compaction that begins on a disk with room takes a 48th of the shard at once, and nothing goes before it ends. If the disk filled meanwhile, everything waited behind it.
It is now given up when it is refused, for one of a single extent's size, or for a drop's flush that has less to write.

**Why a drop leads back to writes,** as primary or backup and at any speed, if no other program takes room after it:

1. The room is held in every state but the last. It covers the map, the log's next entries, all unsaved rows and a quarter of the reserve, unless the rows are smaller.
2. The map with the drop gives it up, so the map is stored, and the drop is logged and applied. Each replica starts a new log file and a flush.
3. Saves take room freely down to that quarter, so all flushes would fit. Compactions may take their room, but each gives back more than it took.
4. Inside the quarter one replica works at a time, and only on work that fits whole and ends with room coming back. A compaction fits if its extent does.
5. So some replica can always go on, until the old log files have gone and garbage is down to 2.5%. Lowest then equals left, and writes resume if the rows that stay leave the reserve free.

Step 4 needs an extent to fit in a fifth of the reserve, as it does with two shards or more and the reserve that [the deployment guide](../../../docs/operate/deployment.md) asks for.
With less, shards that all have to compact can still wait for each other until some disk is freed. Step 1 needs a server that has had the time to take its room, which it adjusts every 50 ms.

**The limits, as measured** on the model in `shared_disk.rs`, with extents of 16 MiB:

| Reserve | Shards | The disk is filled | Stuck |
|---|---|---|---|
| 43 MiB a shard, of which three quarters are two extents | 1, 2 | down to the reserve | 0 of 800 |
| 16 MiB | 1 | down to the reserve | 8 of 400 |
| 80 MiB or more, or five extents | 1 to 4 | to the last byte | 0 of 2,200 |
| 43 or 64 MiB | 1 | to the last byte | 4 of 400 |
| 16 MiB | 1, 4 | to the last byte | 56 of 400 |

So it takes less than two extents of room for each shard, with which [a server waits](../../../docs/internals/storage.md) by design.
A program that fills the disk in the second or third state got the room, until it was [lent and no longer given up](disk-filled-during-a-removal.md).

**What it cost.** After a removal from a full disk, writes resume later if it frees little: up to 16 MiB more must be free for each shard that is still saving, or a 48th of its rows.
A shard that finds the last quarter in use tries again after a second. No format changed.

**The tests.** `test_and_though_the_disk_fills_again_while_an_earlier_drop_is_being_cleared` in `tests/cluster/test_full.py`, `crates/replica/tests/shared_disk.rs`, the states in `held_room.rs`,
`replicas_take_turns_with_the_reserve_…` in `crates/store/tests/recovery.rs`, and `a_manifest_that_only_ends_an_extent_…` and `a_long_compaction_…` in `crates/shard/tests/shard/extents.rs`.
