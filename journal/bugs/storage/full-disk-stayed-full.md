# A full disk stayed full after a table was dropped or given a `max_rows`

**How it showed.** A growing table filled the disk. After it was dropped the server had 80 KiB of rows, kept 940 MB of files, and refused every write for good.

**The cause.** The flush of the new rows took the disk down to the last quarter of its reserve, and its next blocks were refused. They were tried again for ever, and the
manifest that would have deleted the dead extents waited behind them. They cannot be left out, since their rows already count as saved.

**The fix.** After a refusal the saver turns to whatever gives room back soonest: dropping dead extents, a compaction, or ending a flush that frees more log than it has left to write.
It says how many bytes that takes, and the disk lets the blocks into the last quarter only if all of those fit. So replicas that share a disk do not each stop halfway.
On a low disk compaction now goes on until garbage is 2.5% of the rows, and not 10%, so that removing a tenth of the rows helps.

A first try let any flush that fitted use that quarter. Flushes of new rows then spent it before the operator did anything, and the eviction could not be logged.

What a flush has left to write was first judged by the slots that it had yet to look at, so a large table with a few changes kept a dropped table's log on the disk. Tables now count their unsaved rows.

**Two corners stayed.** The log cannot go before the other tables' changes in it are saved. If those did not fit in the reserve, dropping a table that was only in the log freed nothing.
Nor did any drop on a disk with no byte free, since it could be neither stored nor logged. A small file, deleted by hand once the disk had filled, did not help: queued blocks and new rows have to be written first.

A server now holds that room (`server/ballast.rs`), in a file with no name and no contents, which no recovery can meet and no stopped server leaves behind. Its size follows what the disk has yet to take:
new rows, queued blocks, and changed rows up to the garbage at which compaction begins. So the server's own writes are refused while all that it has taken can still be saved.
The room is given up only for a map that drops a table or changes a retention, and not when the disk fills, for then the other program would get it.

A third cause turned up: a flush began only after 16 MiB of log, and the newest log file, of up to 32 MiB, never went. After a drop on a disk that has been low, the log now goes on in a new file and a flush begins at once.

The room was first given up only at the moment of the drop, and only if less than half of the reserve was left. With a little more it was kept, and in one run in seven the disk was
still full 4 s after the drop, beside 13 MB of held room. It is now given up from the drop until writes are taken again, so a server holds none while a drop has freed too little. The test is in `held_room.rs`.

That was not enough, and `test_no_more_new_rows_are_taken_than_the_disk_can_save` still failed now and then. If a flush had saved a part of the dropped table, the drop of the rest gave room for a moment, and the server took its own again.
The compaction of that part then filled the disk and was refused for good, beside 19 MB of held room, with the flush that would free the log behind it. A replica then asked for the room until the drop's flush and
compactions were all on the disk, which [was a bug of its own](second-drop-found-no-room.md). And a compaction on a low disk took along extents with next to no garbage, and needed room for them all: it now takes only those that rid it of the excess.
The tests are `a_replica_counts_on_a_compaction_…` in `pair.rs` and `a_compaction_on_a_low_disk_needs_no_room_…` in `crates/shard/tests/shard/extents.rs`.

That test also failed because a compaction always went ahead of the drop's flush, and could take the last room without finishing. It now waits if that flush has less to write.
With this change alone, forty runs, twenty at a time on nine cores, all passed, where four had been stuck. Its test is `a_dropped_tables_log_goes_ahead_of_…` in `pair.rs`.

A program that goes on writing takes the room that a drop frees, as it takes any other. The runbook says to stop it first.

**Left open then.** The room ended with the process, so a disk that lost its last byte while its server was down stayed full after a drop, until some of it was freed. So does one whose file system cannot hold room.
A file with a name would outlast a crash, but every copy of a data folder would then carry it, and a restart would no longer have its room for rewriting the log. It was [done later](disk-filled-while-server-was-down.md).

**What it cost.** More compaction while writes are refused anyway. A disk counts as full sooner, by the unsaved rows and 17 to 65 MiB at the default reserve. No format changed.

**The test.** `a_disk_that_a_flush_has_filled_gets_room_back_when_rows_go`, the three `a_dropped_tables_log_goes_…` and the one after them in `crates/replica/tests/pair.rs`.
On real disks, `test_dropping_a_table_makes_room_on_a_disk_with_no_byte_free` and those after it in `tests/cluster/test_full.py`.
