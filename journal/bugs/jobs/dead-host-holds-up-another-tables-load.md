# After a failover, a dead host held up loads of tables that it never trained

**Found by** a model that tested this round's fixes of jobs.

**How it showed.** A machine with a server and a trainer crashed. A load into another, idle table waited 35 s, where 0.3 took 0.2.

**Cause.** A new primary took every inherited writer for a holder of every table that had ever had a round.

**Fix.** A shard keeps, for each open writer, the tables that its synchronous rounds have had rates for.

**Cost.** Two fields at the end of a shard's writers. A writer from an earlier release's files counts for all tables, as before.

**Test.** `test_after_a_failover_a_dead_host_holds_only_the_tables_that_it_has_stepped` in `tests/jobs/test_pauses_in_training.py`.
