# A full server resumed writes only after its flush

**How it showed.** Seen by reading, and then in a test: rows were deleted from a full server during a slow flush, and it gave none of their memory back until that had ended.

**The cause.** Memory goes back by moving a table's last rows into the free slots, and no row may move while a flush or a compaction walks over the table. On a large shard those take minutes, and a removal sets off more of them.

**The fix.** When writes are being refused for memory, or nearly so, the saver leaves the table, lets the rows move, and begins that table again. It passes over the rows that it has saved. Checkpoints, copies and sweeps are still waited for.

**What it cost.** Such a flush looks at a table's slots again, and may write rows a second time that have changed meanwhile.

**The test.** `a_slow_flush_does_not_keep_a_full_replica_...` in `crates/replica/tests/pair.rs`.
