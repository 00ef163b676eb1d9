# A full disk stayed full after a table was dropped or given a `max_rows`

**How it showed.** A growing table filled the disk. After it was dropped the server had 80 KiB of rows, kept 940 MB of files, and refused every write for good.

**The cause.** The flush of the new rows took the disk down to the last quarter of its reserve, and its next blocks were refused. They were tried again for ever, and the
manifest that would have deleted the dead extents waited behind them. They cannot be left out, since their rows already count as saved.

**The fix.** After a refusal the saver turns to whatever gives room back soonest: dropping dead extents, a compaction, or ending a flush that frees more log than it has left to write.
It says how many bytes that takes, and the disk lets the blocks into the last quarter only if all of those fit. So replicas that share a disk do not each stop halfway.
On a low disk compaction now goes on until garbage is 2.5% of the rows, and not 10%, so that removing a tenth of the rows helps.

A first try let any flush that fitted use that quarter. Flushes of new rows then spent it before the operator did anything, and the eviction could not be logged.

What a flush has left to write was first judged by the slots that it had yet to look at, so a large table with a few changes kept a dropped table's log on the disk. Tables now count their unsaved rows.

**Still open.** The log cannot go before the other tables' changes in it are saved. If those do not fit in the reserve, dropping a table that is only in the log frees nothing. Nor does any drop on a disk with no byte free.

Room set aside for that case was tried by hand: a file on the server's disk, deleted once the disk had filled, under a reserve of 32 MiB. With 4 MiB the drop was logged, but freed nothing,
because a flush's queued blocks must be written first. With 7 MiB a log file went, unless another table had 11 MB of new rows, for which 16 MiB did. Whatever fills the disk takes that room too
if it goes on writing. So such a file would have to be large, and be given up only for the drop itself. That is not built.

**What it cost.** More compaction while writes are refused anyway.

**The test.** `a_disk_that_a_flush_has_filled_gets_room_back_when_rows_go` and the two `a_dropped_tables_log_goes_…` in `crates/replica/tests/pair.rs`.
