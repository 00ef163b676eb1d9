# An exact job's drain right after a regroup waited for nobody

**Found by** a model that tested this release's fixes. 0.3 has it too.

**How it showed.** Two hosts regrouped and drained, one 4 s late. The quick one's checkpoint had 7 of 8 updates.

**Cause.** Without leases a drain takes no step, and only waits for the last step's round. A new term has none.

**Fix.** Such a drain takes one empty step.

**Cost.** That round, so it waits for the term's other hosts, as a drain under leases does.

**Test.** `test_an_exact_jobs_first_drain_in_a_term_waits_for_the_other_hosts`, in `tests/jobs/test_members.py`.
