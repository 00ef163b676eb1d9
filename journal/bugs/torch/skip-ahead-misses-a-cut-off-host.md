# `"skip ahead"` missed the step of a host that was cut off

**Found by** a review of 0.5.

**How it showed.** The host delivered after the restart had trained the same batch.

**Cause.** Nothing shut the old job out.

**Fix.** The restart has the shards refuse the run's earlier attempts, and only then counts. [The design](../../design/positions.md) has the rule and its cost.

**Test.** `test_also_the_hosts_of_a_synchronous_job_that_deliver_a_step_later` in `tests/pytorch/test_skipping_ahead.py`, and the two tests of paused agents in `test_steps_ahead.py`.
