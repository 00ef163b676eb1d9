# A weight moved by hand kept a discarded gradient of the rows

**How it showed.** Found by a model that tested this round's fixes. Under SAM, or with a skipped batch beside a decay by hand, the rows trained on a gradient that the loop had cleared.

**The cause.** Any moved weight counted as a step by hand.

**The fix.** If an optimizer holds that weight, the move may mean either. The next step then raises, and asks for a `zero_grad()` that reaches them.

**What it cost.** Such loops need that call. A separate dense optimizer is known only from its first step, so a step of the rows before that is not refused.

**The test.** `test_weights_that_are_perturbed_between_two_passes` in `tests/pytorch/scenarios/test_skipped_and_shared.py`.
