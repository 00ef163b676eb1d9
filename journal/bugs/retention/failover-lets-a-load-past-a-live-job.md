# After a failover, a load overwrote a live job's rows

**Found by** a model that tested loads under faults.

**How it showed.** The load returned in place of raising `Conflict`, and the job lost its updates.

**Cause.** A primary knew of held gradients only from the parts of rounds that it had seen itself.

**Fix.** Each request says whether its host is undrained. A new primary takes an inherited writer for a holder until it is heard, for at most 35 s, or 5 s if the log shows no held update.

**Cost.** A flag in requests. A load may wait 35 s after a failover for a dead host. A host that stays frozen for longer is not waited for.

**Test.** `test_a_load_waits_for_an_idle_job_after_a_failover_until_it_has_drained` in `tests/jobs/test_pauses_in_training.py`.
