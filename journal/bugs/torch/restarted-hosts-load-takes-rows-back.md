# Under torchft a restarted host's load took the live rows back

**Found by** a model that tested changes of members.

**How it showed.** A load after the optimizer was made took the rows from 247 steps to 20, and ended the host that trained.

**Cause.** The load joined the job, and so passed the guard against other jobs' held gradients.

**Fix.** With `members`, a load that would change a trained table raises, and one that changes nothing shuts nobody out.

**Cost.** Such a host loads inside `accept_current_rows()`.

**Test.** `tests/pytorch/test_loading_under_torchft.py`.
