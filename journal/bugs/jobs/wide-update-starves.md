# Many threads' small updates starved a wide one

**How it showed.** With `write_bound=1`, 64 threads updated single rows. Another's update of 1,000 rows raised `Unavailable` on a healthy cluster.

**The cause.** An update is accepted at a moment when all of its shards are ready, and each that became ready was taken at once by a call that needed no other.

**The fix.** An update that has waited for 100 ms reserves its shards against later ones (`crates/cache/src/group/turns.rs`). The reservation lapses while one of them is overdue: 250 ms later than
twice its last step, which counts for at most 2 s. So a dead shard does not hold up the updates of the others.
A step that ended while the update waited counts in full. Without that, shards that took over 4.25 s a step were always overdue, and it still starved.

**The cost.** Ready shards stay idle while a wide update waits for its last. When a shard dies, the others' updates can pause once, for about 250 ms on a quick cluster and 4.25 s at most.
It is longer only if the same shard has been slower than that while the same update waited.

**The test.** `crates/cache/tests/cache/threads.rs` and `tests/cache/test_threads.py`.
