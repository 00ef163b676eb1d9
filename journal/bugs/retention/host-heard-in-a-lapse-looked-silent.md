# A host that was heard in a lapse of the lease looked silent

**Found by** the simulator, once [another fix](discarded-gradients-age-rows.md) had changed the course of seed 62 of `watermarks`.

**How it showed.** A shard's cut passed the watermark of a host that it heard five times a second, and the host reported overtaken updates. That run's shards waited 0.75 s for a silent host. A real one waits so briefly only under a `ttl` of under 3 s.

**Cause.** When the lease lapses, a primary takes some time in service back, in case that is an outage. If the lease soon returns, it adds that time and the lapse at once. A host that was heard in between had the earlier time, and so seemed silent for all of it.
That was inferred from the seed's trace, and shown by the test below.

**Fix.** A host is noted as heard at the time that will hold if the lapse ends. Only keeping the time from falling failed the test, since the lapse itself still came at once.

**Cost.** If the lapse becomes an outage, a host that dies in it is waited for up to 2.5 s longer.

**Test.** `a_host_that_is_heard_in_a_lapse_of_the_lease_is_not_taken_for_silent` in `crates/replica/tests/rounds/watermarks.rs`.
