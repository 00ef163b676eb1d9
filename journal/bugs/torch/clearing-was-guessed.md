# The rows lost the first of two gradients when a loop cleared its critic

**How it showed.** Found by a model that tested the fixes of the optimizer. A loop that cleared with `p.grad = None`, or only after each step, trained its rows on the second pass alone, in silence. Another model read that assigning `.grad` after a skipped batch raised for no reason.

**The cause.** The layer took cleared dense gradients for a skipped batch, and dropped the rows' gradient. This was the fourth loop to fool it.

**The fix.** The layer [no longer infers that](../../design/cleared-gradients.md). A loop that clears the rows itself gets PyTorch's behaviour, and any other is refused before a weight moves.

**What it cost.** A loop that skips batches with the dense optimizer's `zero_grad()` alone now raises, where 0.3.0 trained the rows on them. So does a first step that clears a critic before the rows were ever cleared. One `zero_grad()` at the top of the loop mends each.

**The test.** `tests/pytorch/test_clearing_by_a_critic.py` runs 144 loops beside PyTorch.
