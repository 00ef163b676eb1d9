# A job that was reset by one server passed for crashed there, and lost rows

**How it showed.** Under a `ttl` of 170 s, a firewall reset a synchronous job's connections to one of three servers for 150 s. That server's rows expired under the updates that the job held, and the job was ended.
A second reader of [the proof for this known issue](ttl-removes-leased-rows.md) saw that it did not cover this case, and a developer showed it on real processes.

**The cause.** A primary judged a job by its own connections alone, and a crash closes those too.

**The fix.** A server whose primary has lost all hosts of such a job asks three other servers every 10 s, in turn, which jobs they hear from (`crates/node/src/server/absent_jobs.rs`). Each answer that names the job
starts its time to come back anew. A server answers only from its own connections, so two cannot keep a dead job alive between them. Rows still go `ttl` after the job's last step.

[A coordinator vouches for hosts too](reset-by-all-servers-passed-for-a-crash.md), which came later.

**The cost.** A new field in the greeting between servers. After a job's crash under a `ttl`, each server opens three short connections every 10 s until it has given the job up.

**The test.** `nor_does_a_reset_while_another_primary_hears_from_the_hosts` in `crates/replica/tests/rounds/retention.rs`. The case on real processes takes over three minutes, so it was run by hand, and no test covers the request between servers.
