# A late copy of a restore's first request undid the restore on one shard

**Found by** a model that tested restores. [An earlier fix](old-copy-is-emptied-by-a-missed-restore.md) had brought it.

**How it showed.** A proxy delivered the first copy of a repeated request after the last row. The restore succeeded, and that shard kept its old rows.

**The cause.** The request that sets a twin's clock also blanked its origin and counts, so the shard took the twin for half loaded.

**The fix.** A twin that has had its last entry ignores the first. It costs nothing.

**The test.** `a_shard_gives_up_a_replaced_table_only_if_it_has_the_whole_load` in `crates/shard/tests/shard/heirs.rs`.
