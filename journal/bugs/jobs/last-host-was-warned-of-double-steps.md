# The only host of a term was warned of double steps

**Found by** a model that tested [the fix that left it](last-host-was-refused-a-large-step.md). Release 0.3 did not have it.

**How it showed.** After an oversized step, a lone host was warned that some rows had stepped twice, though its rows were exact.

**Cause.** That fix spared it the error, but still counted the round as oversized and unrepeatable.

**Fix.** A lone host counts neither. It costs nothing.

**Test.** `test_the_only_host_of_a_term_takes_oversized_steps_exactly` in `tests/jobs/test_oversized_steps.py`.
