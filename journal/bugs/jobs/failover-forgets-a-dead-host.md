# A failover forgot a dead host

**Found by** a model that tested the cache.

**How it showed.** A host died together with the primary that its peer waited for. The peer waited out its `timeout`, and never got `HostMissing`.

**Cause.** Only a primary saw a host's connection end. To its successor a dead host looks like a paused one, since neither connects.

**Fix.** The coordinator is the witness that outlives the primary. A host's reports name its seat, and the coordinator tells a job's hosts whose watches have broken off.
A host that turns to another coordinator gives its seat up first. That word counts only in the first round after a new connection, and only until the job steps on.
Taking an empty seat for gone was rejected, since a short pause during a failover would then end a job.

**What is left.** If [all coordinators](dead-host-had-one-witness.md) die too, nobody has seen the end. The host counts as silent, and `host_timeout` ends the wait.
The same goes for a death within a second of a regroup, before the new seat is reported.

**Cost.** A field in the workers' report, and one more message in the watch.

**Test.** `test_a_failover_hides_no_dead_host_and_gives_up_no_paused_one` in `tests/jobs/test_members.py`.
