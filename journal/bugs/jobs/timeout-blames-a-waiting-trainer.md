# A timeout blamed a trainer that was itself only waiting

**How it showed.** `make chaos` twice refuted promise 9 because a timeout said *step 2 still waits for trainer 1 of host 0*, while host 1 was the one cut off.

**The cause.** A host may begin its next step once its peek is answered, which takes only the first parts of the other hosts. If one of them stops between its two parts,
one trainer can hand over a step while another is stuck in a lookup that needs the open round. A call that waited for a fellow trainer named that trainer alone. The same hid a server that held the fellow up.

**The fix.** Such a call also names what the host's other calls and open rounds wait for: hosts, full servers and shards that cannot be reached. It still names the trainer, which may really be the slow one.

**The tests.** `test_a_timeout_names_the_host_that_holds_up_the_trainer_that_it_waits_for` in `tests/jobs/test_failures.py`, and
`a_wait_for_a_trainer_also_names_the_shard_that_holds_that_trainer_up` in `crates/cache/tests/cache/rounds.rs`.
