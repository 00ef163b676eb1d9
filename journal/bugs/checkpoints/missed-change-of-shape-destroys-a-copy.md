# A copy that missed a change of a table's shape destroyed its rows

**Found by** a model that tested restores.

**How it showed.** A server was down during `restore --overwrite --storage int16`, and then both holders were lost. `accept-loss` said that it
started from that server's copy, but 0 of its 1,000 rows remained, and there was no orphan. An import with another `dim` did the same.

**The cause.** A shard that [has missed a load](old-copy-is-emptied-by-a-missed-restore.md) hands its rows to the new table only if the shapes are equal. Otherwise it dropped them.

**The fix.** A primary logs such a change only once its server has durably copied the replica to `orphan-N`. Extents are hard links, and the log is copied.
`accept-loss` says that this may happen, and the server logs when it does. Converting the rows was not tried: it needs a new kind of log entry, and cannot change a `dim`.

**What it cost.** The shard waits while its log is copied. With no room for that, it tries again every five seconds until there is, or the table is dropped.
The orphan holds its room until it is deleted.

**What is left.** The table serves without those rows. `accept-loss` [names it](accept-loss-hides-an-emptied-table.md).

**The test.** `test_a_copy_that_missed_a_change_of_shape_keeps_its_rows_for_salvage` in `tests/checkpoints/test_missed_load.py`.
