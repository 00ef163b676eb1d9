# The test of a dropped table's lost updates raced with a late answer

**Found by** CI, once, on a busy machine.

**How it showed.** `flush` raised no `UpdatesLost`. 7,500 repeats under load passed.

**Cause.** A first update asks all shards for the table's generation, and waits for only one. A late answer tells of the drop, so the next `update` raises `TableDropped` and accepts nothing. Holding one shard down until after the drop gave the same failure, with `updates_accepted` still 1. No update was lost.

**Fix.** The test reads from all shards before the drop.

**Cost.** None.

**Test.** `test_a_dropped_table_is_named_and_is_the_reason_for_its_lost_updates`.
