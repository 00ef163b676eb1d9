# A peer that had regrouped and took no step went unnoticed

**Found by** a model that tested regroups, as a lead.

**How it showed.** One host regrouped between two rounds, and then waited. The other waited out its timeout for `Unavailable`, and never got `HostMissing`. It took no fault.

**Cause.** A primary learns of a regroup from a withdrawn part or from one of the new term, and got neither. The coordinators knew, but their word counted only after a failover, since it might mean just a broken watch.

**Fix.** A coordinator says how a host has left its seat. A regroup counts in any round after a term's first.

**Cost.** One more field in `Answer::Departed`. With no coordinator up, such a host still counts as slow until its next step.

**Test.** `test_a_host_that_has_regrouped_is_missed_before_its_next_step` in `tests/jobs/test_members.py`.
