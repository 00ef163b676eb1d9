# An exit beside a paused agent took two timeouts

**Found by** a model that tested the cache and jobs.

**How it showed.** Leaving a `with` block by an exception took 33 s, with a timeout of 15 s.

**Cause.** Leaving the rounds was a call before the close, with a timeout of its own.

**Fix.** It is an argument of the close.

**Cost.** Nothing.

**Test.** `tests/jobs/test_kept_losses.py`: `test_ctrl_c_does_not_sit_out_the_timeout_beside_a_paused_agent`.
