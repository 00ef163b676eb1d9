# Under `replicate`'s bucket views, `zero_grad` left the rows' first gradient

## How it showed

Under `replicate(model, gradient_as_bucket_view=True)`, a warm-up pass was followed by forward, `model.zero_grad(set_to_none=False)`, backward and a step. The rows took the warm-up's gradient too.
Found by an independent tester of the fixes to weights and gradients.

## The cause

[The fix for DDP](bucket-view-keeps-a-zeroed-gradient.md) follows the rebuilt bucket by forward hooks on the DDP module. Neither `replicate` nor a direct call of `forward` runs those.

## The fix

A lookup follows a plain view that has replaced a view as the anchor's gradient, if their values are equal. DDP has rebuilt its buckets by then.
It costs each lookup one test, and the values are compared only after such a replacement.

## The test

`test_zero_grad_drops_the_rows_first_gradient_under_replicate` in `tests/pytorch/test_one_optimizer.py`.
