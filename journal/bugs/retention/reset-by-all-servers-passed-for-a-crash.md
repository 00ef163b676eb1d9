# A job that was reset by all servers passed for crashed, though it reached a coordinator

Found by the developer of [the fix for one server](reset-by-one-server-passed-for-a-crash.md), who left it to try.

**How it showed.** Under a `ttl` of 170 s, a firewall reset a synchronous job's connections to all servers for 150 s. Rows expired under the updates that the job held, and the job was ended.
One proxy for all servers does the same, and so does any reset in a cluster with one primary.

**The cause.** Only other primaries could say that the hosts lived. Their reports to a coordinator named no job.

**The fix.** A host names its job in those reports while it holds updates. A server that has lost all hosts of a job now also asks the coordinators (`crates/node/src/server/absent_jobs.rs`).
A crash ends a host's connection to the coordinator too, so a dead job's rows go as before. No job is waited for beyond `ttl` after its last step.

**What stays open.** Hosts that reach no primary and no coordinator. If they reach no node, [the proof](ttl-removes-leased-rows.md) holds.
A server that is only a backup could vouch for them, but hosts have no connection to one. That has not been built.

**The cost.** A new field in a worker's report. After a job's crash under a `ttl`, each server calls each coordinator every 10 s until it has given the job up.

**The test.** `a_coordinator_names_one_job_for_each_worker_...` in `crates/node/tests/misbehaving_callers.rs` covers the coordinator's part, and `crates/cli/tests/workers_reports.rs` the host's. The whole case takes over three minutes, so it was run by hand:
all 400 rows were kept, and with the coordinator blocked as well, 398 went and the job was told. No test covers the server's call.
