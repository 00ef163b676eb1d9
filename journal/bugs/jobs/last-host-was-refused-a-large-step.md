# The only host of a term was refused a large step

**Found by** a model that tested [the refusal of oversized steps](oversized-exact-step-was-applied.md).

**How it showed.** Two hosts trained 70,000 rows of 128 floats on one shard. After a regroup to one host, the same step raised `JobEnded`. 0.3 trained on.

**Cause.** A lone host's tables are exact and on the `f32` wire, so the step passed its share and was taken for inexact. But with one host a row is either in the round or after it, and takes one step.

**Fix.** Only a job of several hosts is ended for an oversized step. It costs nothing.

**Test.** `test_the_only_host_of_a_term_takes_oversized_steps_exactly` in `tests/jobs/test_oversized_steps.py`.
