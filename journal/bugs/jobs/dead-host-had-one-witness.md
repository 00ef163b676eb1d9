# With two coordinators, a failover still hid a dead host

**Found by** a model that tested this round's fixes of jobs.

**How it showed.** A host died with the only primary. Its peer waited out its timeout if it followed another coordinator, or theirs died too.

**Cause.** A host kept [its seat](failover-forgets-a-dead-host.md) only at the coordinator whose routes it followed.

**Fix.** It keeps one at every coordinator that it was given (`host/seats.rs`), apart from that watch.

**Cost.** One more connection from each synchronous host to each coordinator. If all coordinators die with the host, it still counts as silent.

**Test.** `test_any_coordinator_bears_witness_to_a_hosts_end` in `tests/jobs/test_members.py`.
