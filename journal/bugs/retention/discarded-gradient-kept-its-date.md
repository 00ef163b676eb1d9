# A discarded gradient kept its date

**Found by** a model that tested the fixes of expiry.

**How it showed.** A loop ran `backward()`, dropped the batch with `zero_grad()`, and paused for longer than the `ttl`. Its next step was in time, but counted as overtaken and warned. After a minute's pause it could have raised `UpdatesLost`.

**Cause.** A backward pass dates the next step, and nothing told the cache that its gradient was gone.

**Fix.** The next backward pass takes back the dates of gradients that were cleared and never pushed (`Dates::discard`). Other tables and trainers keep theirs. Any write that gives `.grad` rows dates it.

**A fault of the first fix,** found by the model that tested it. The date went at `zero_grad()` itself, and only an assignment to `.grad` gave a new one. So a gradient that a loop kept aside and put back with `copy_()` lost its row in silence.

**Cost.** One call to the cache for each discarded gradient. A gradient that was still aside after a later pass needed [another fix](gradient-kept-aside-lost-its-date.md).

**Tests.** Those of a discarded gradient and of one that is put back, in `tests/pytorch/test_expiry_before_a_step.py`.
