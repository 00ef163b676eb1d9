# The audit refuted promise 7 for a round that a death had cut short

**Found by** the audit's `counting` run, once, on an overloaded machine.

**How it showed.** A leased job's lookup beside a stranded primary held more than a later version of that row.

**The cause.** The rule was stricter than the promise, which lets a lookup hold one unacknowledged step that a change of hosts may cut short.
A cut-off primary answers the peeks of a round that it cannot commit. If a host dies before the next primary has its part, the round is applied without that part.
The rule left out the lookups after the death, but this one came seconds before it.

The first record was not kept, so it is likely, and not proved, that this was its cause. The new scenario `kill_after_a_peek` stages it.
With the counter's slack lowered from 4 to 0.05, so that most rows are peeked at, two runs of three gave the same verdict. With the usual slack none of 14 did.

**The fix.** The lookups of a broken job's last two steps are compared only with what was read before the break. All others are judged as before.

**What it cost.** In those two steps, a peek that ran too far ahead is noticed only if somebody read the next version in time.

**The tests.** `leased_a_death_cuts_short_a_round_that_was_long_over` and `leased_a_round_is_cut_short_before_any_death` in `testing/audit/tests/test_job_rules.py`.
