# The simulator's checker did not allow for a kept log that gave way to writes

**Found by** a run of new seeds.

**How it showed.** At `c1a914ea`, `repeatable` seed 930000028 failed with "forked: entry 26 committed in epochs 8 and 9". A build from before the copies that resume, the full third holder's deletion and the moves that give way fails alike.

**Cause,** from its trace. Acknowledged updates were really lost, after faults on three machines within one rebuild:

1. At 6.1 s server 2 lost power, with its log at entry 24. Server 0 led from then on, and its new backup, server 3, had the log but no rows yet. Server 2's rows and that log together were the second copy.
2. At 8.4 s server 3's disk filled and a push was refused, so it gave up that log, in the end through entry 38. It is meant to (`replica/src/replication/kept_log.rs`).
3. At 9.6 s server 0's disk was wiped. Server 2 came back with its disk, but entries 25 to 38 were nowhere.

The shard stayed down, and nothing forked by itself. Epoch 9 began with the `accept-loss` that the simulator issues, after which its checker still insisted on every update.
[The guarantees](../../../docs/reference/guarantees.md#what-is-not-promised) do not cover a second loss before a rebuild ends. The checker knew [one way](simulator-missed-a-stated-limit.md) in which the second copy goes, the old rows, and not the other, the log.

**Fix.** The product is unchanged. A log that never gives way would survive this, but [refuses writes](../storage/degraded-primary-never-trimmed.md) for as long as the old holder is away.
The checker now also expects a loss if the cluster has no third holders, a replica without rows trimmed its log on a full disk before the other disk was harmed, and no server has the last trimmed entry in its log or its rows.

**Test.** `old_rows_and_a_new_backups_log_outlive_the_primary_unless_that_log_gave_way_to_writes` stages it. Without the full disk, the same faults must lose nothing.

**Since undone.** The fault was [the product's](../storage/full-disk-gave-up-the-second-copy.md), and the checker again insists on every update.
