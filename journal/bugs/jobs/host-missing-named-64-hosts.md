# `HostMissing` named only 64 hosts

**Found by** a model that read the code.

**How it showed.** With 199 hosts missing, `hosts` had the first 64. A dead host behind 64 slow ones was not looked for.

**Cause.** A primary's notice had that limit.

**Fix.** The limit is 4,096, as for a coordinator's seats.

**Cost.** Each notice, once a second in a stalled round, grows by up to three bytes for a missing host.

**Test.** `test_all_missing_hosts_are_named` in `tests/jobs/test_members.py`.
