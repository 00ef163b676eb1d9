# A sound server was taken for a slow one, and whole copies were given up

**Found by** a model that measured an hour of calm load.

**How it showed.** On full links, four verdicts in an hour made dozens of changes of pair, each of which left a shard `rebuilding`.

**The cause.** Lateness is the part of a wait beyond a threshold. A server just over it, among peers just under it, had an endless ratio to them. We found that by reading, and staged it
with made-up reports. We did not reproduce the verdicts of that hour. The repair then treated a slow backup as a failed one.

**The fix.** The server's mean wait must also be three times its peers' median, unless the coordinator has seen it freeze. No threshold was raised. A verdict that does not blame the disk
only swaps roles, and the copies move by way of learners. The coordinator logs the evidence of each verdict.

**What it cost.** A link that is really bad slows commits until its copies have ended.

**The tests.** `the_longest_of_many_long_queues_is_not_slow` and `a_server_with_a_slow_link_keeps_...` in `crates/placement/tests/decisions.rs`.
