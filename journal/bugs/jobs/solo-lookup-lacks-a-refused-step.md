# A solo job's lookup lacked a refused step

**Found by** a model that checked the documents' promises.

**How it showed.** After a step a lookup gave 1. Once a full server had refused the push, it gave 0 with no error. A client without a job did the same. So did release 0.3, but its guarantees said so.

**Cause.** [The earlier fix](lookup-lacks-a-refused-step.md) applied only to a synchronous job that the loss had ended, and once for each trainer. A solo job goes on after a loss.

**Fix.** In solo and exact jobs, and without a job, a trainer's first lookup of a table after each untold loss raises. The next update, step, flush, drain or close still counts the loss.

**Cost.** A program that trains on after `UpdatesLost` must catch it around its lookups too.

**Test.** `test_a_solo_lookup_raises_for_each_refused_step_and_leaves_it_to_be_counted` in `tests/jobs/test_exact_by_default.py`.
