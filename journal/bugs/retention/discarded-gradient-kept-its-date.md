# A discarded gradient kept its date

**Found by** a model that tested the fixes of expiry.

**How it showed.** A loop ran `backward()`, dropped the batch with `zero_grad()`, and paused for longer than the `ttl`. Its next step was in time, but counted as overtaken and warned. After a minute's pause it could have raised `UpdatesLost`.

**Cause.** A backward pass dates the next step, and nothing told the cache that its gradient was gone.

**Fix.** Clearing a gradient that was never pushed takes its date back (`Dates::discard`), and expiry stops waiting for it. Other tables and trainers keep theirs. A gradient that is assigned to `.grad` is dated then.

**Cost.** One call to the cache for each discarded gradient. A gradient that a loop keeps aside through a `zero_grad()` does not hold expiry back until it is put back.

**Test.** `test_a_discarded_gradient_does_not_date_the_next_step` in `tests/pytorch/test_expiry_before_a_step.py`.
