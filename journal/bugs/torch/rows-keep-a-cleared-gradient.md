# A table outside the dense optimizer kept a skipped batch's gradient

**How it showed.** Found by a model that tested the PyTorch layer. With `dense.zero_grad()` a skipped batch trained the rows, and after one overflow no weight ever moved again.

**The cause.** Such a gradient went only once a step had used it.

**The fix.** `_clearing.py` looks, before the next pass or step, whether all the other weights' gradients were cleared with no step. The rows then keep only what they had at the last step of any optimizer, so they can still step less often. The first version also dropped the gradient after a dense step by hand, and in gradient surgery, as a model that tested the fix showed. So weights that have moved count as a step, a loop that clears the rows itself is left alone, and an assignment after a drop raises.

**What it cost.** With such a table, each pass copies the four smallest dense weights and reduces their gradients. If all four are exactly zero, a clearing in place goes unseen.

**The test.** The first two and the last three in `tests/pytorch/scenarios/test_skipped_and_shared.py`.
