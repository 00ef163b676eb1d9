# A job of one host with a term was not exact

**Found by** a model that tested the cache.

**How it showed.** Its lookups lacked its own steps, and weights of 0.06 ended 0.01 off.

**Cause.** Any job with rounds got leases and the `compact` wire.

**Fix.** `Table::new` gives a term of one host no leases, and `f32` by default. Its parts say that they are exact, so shards damp no step.

**Cost.** Such a term sends and reads every row in every step.

**Test.** `test_one_host_with_a_term_sees_each_of_its_steps` in `tests/jobs/test_exact_by_default.py`.
