# An exact job's lookup lacked a refused step

**Found by** a model that tested the documented limits.

**How it showed.** After a full server had refused a round, one lookup gave 18 for 20. Only the next step raised.

**Cause.** A loss was kept for the next step, flush, drain or close.

**Fix.** A synchronous job's lookup of an exact table raises too, but counts no update and leaves the loss for that call. In a first try the lookup took it, and the simulator showed a flush that then succeeded.

**Cost.** None.

**Test.** `test_no_lookup_lacks_a_step_that_a_full_server_has_refused` in `tests/jobs/test_exact_by_default.py`.
