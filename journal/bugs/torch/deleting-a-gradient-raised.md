# `del weight.grad` raised

**Found by** a model that tested this release's fixes.

**How it showed.** `AttributeError`, where PyTorch clears the gradient.

**Cause.** The property had no deleter.

**Fix.** It sets the gradient to `None`.

**Cost.** None.

**Test.** `test_deleting_the_gradient_clears_it`, in `tests/pytorch/test_gradients.py`.
