# `zero_grad()` in a hook of a separate dense optimizer missed the rows

**How it showed.** Suspected by a developer, and shown by the scenarios of an independent tester of the stand-in gradients. A pre-hook dropped the gradients to skip a step, but the rows took it.
If the rows had stepped first, a hook's own `backward()` missed them too. Nothing raised.

**The cause.** The rows' gradient is kept for their step once the dense one begins, which is before its hooks run.

**The fix.** After each pre-hook, a gradient that it has cleared is dropped. If the rows have stepped already, that raises before the dense weights move, and so does a new gradient.
That is [one step too late](clipping-in-the-dense-step-misses-the-rows.md), as for clipping. It costs nothing without hooks.

**The test.** `test_a_hook_that_drops_or_adds_gradients_reaches_the_rows_or_raises` in `tests/pytorch/test_step_hooks.py`.
