# A shard that missed a second restore of one checkpoint passed for restored

**Found by** a model that read [an earlier fix](old-copy-is-emptied-by-a-missed-restore.md). It was not run on real processes.

**How it showed.** The shard kept its trained rows, yet named the checkpoint as their origin. A client goes by that to move its handles to a peer's repeated restore.

**The cause.** An heir took over the replaced table's origin.

**The fix.** An heir of a missed load has none. It costs nothing.

**The test.** `a_shard_gives_up_a_replaced_table_only_if_it_has_the_whole_load` in `crates/shard/tests/shard/heirs.rs`.
