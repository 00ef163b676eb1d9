# Expiry waited for no kept gradient of a job's second table

**Found by** the model that fixed [another table's shorter `ttl`](shorter-ttl-ends-another-wait.md), in a control run with equal ones.

**How it showed.** In a job with two modules, a gradient was copied and put back 11 s later, under a `ttl` of 16. Its row had expired, and nobody was told. So had that of a gradient which waited in `.grad` over another optimizer's step.

**Cause.** To save calls, a job tells its cache only of the first table that gets a gradient in each step. The cache kept dates beyond a step only for the tables that it had been told of.

**Fix.** A gradient that is set aside takes the date of its step if its table has none. Before a step, the job names the tables that share its date and are not in it. Empty gradients are left out of that: with them, a row under a `ttl` of 12 went after 22 s, and not 13.

**Cost.** One more call to the cache in a step that leaves a gradient waiting, or that has an empty one.

**Test.** `test_expiry_waits_for_a_kept_gradient_of_a_jobs_second_table` in `tests/pytorch/test_expiry_before_a_step.py`. [A later fix](gone-gradient-kept-its-date.md) has replaced the rule for empty gradients.
