# A shard stayed closed while it waited for a backup that had been found slow

**Found by** CI, in the simulator. The fix of [false verdicts](sound-server-taken-for-slow.md) had brought it.

**How it showed.** With 35% of a server's packets lost, the job stood still for 13 s after the verdict.

**The cause.** A slow primary changes places with its backup, and keeps its copy until a learner has another. But a learner needs an open epoch,
and that epoch had to be opened over the lossy link.

**The fix.** If the epoch has not opened four failure timeouts after the verdict, the slow backup is replaced like a failed one.

**What it cost.** Such a shard is `rebuilding` for a while. A sound server that was judged wrongly joins in time, and keeps its copy.

**The test.** Seed 3 of `a_server_with_a_lossy_link_is_relieved` in `testing/sim/tests/sim/slow_servers.rs`, unchanged.
