# Under `replicate`'s bucket views, `zero_grad` leaves the rows' first gradient

This is open.

## How it showed

Under `replicate(model, gradient_as_bucket_view=True)`, a warm-up pass was followed by forward, `model.zero_grad(set_to_none=False)`, backward and a step. The rows took the warm-up's gradient too.
Found by an independent tester of the fixes to weights and gradients.

## The cause

[The fix for DDP](bug-bucket-view-keeps-a-zeroed-gradient.md) follows the rebuilt bucket by forward hooks on the DDP module. Neither `replicate` nor a direct call of `forward` runs those.

## What may fix it

No fix was tried. A lookup could follow a plain bucket view that has replaced the anchor's gradient.

## The test

`test_zero_grad_drops_the_rows_first_gradient_under_replicate` in `tests/pytorch/test_one_optimizer.py` is expected to fail.
