# A failover hid a peer that had regrouped

**Found by** a model that tested regroups.

**How it showed.** One host regrouped alone, and the primary then died. The other waited out its timeout for `Unavailable`, and never got `HostMissing`.

**Cause.** Only the old primary had seen the peer leave. A coordinator forgot a seat that moved to another term.

**Fix.** Such a seat counts as departed from the old term.

**Cost.** None.

**Test.** `test_a_failover_hides_no_host_that_has_regrouped` in `tests/jobs/test_members.py`.
