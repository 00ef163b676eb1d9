# A gradient that was kept aside lost its date

**Found by** a model that tested the [previous fix](discarded-gradient-kept-its-date.md).

**How it showed.** A loop copied `.grad`, cleared it, ran another backward pass and added the copy back, as PCGrad does. Its row expired meanwhile, and nothing reported that.

**Cause.** The date belonged to the table's next step, so the further pass replaced it. A step in between used it up too.

**Fix.** The date belongs to the gradient, and whatever is computed from it shares it (`torch/_dates.py`). If one is still alive when its step is discarded or taken without it, the cache keeps its date apart. Only a step that contains that gradient inherits it.

**Cost.** A few more calls to the cache for each gradient that misses its step. Expiry waits for it until a step finds it gone, or older than the shortest `ttl`.

**Limit.** Sums, and copies in ordinary tensors, needed [another fix](sum-and-plain-copy-lost-their-dates.md).

**Test.** `test_a_copy_of_a_gradient_keeps_its_date_over_further_passes_and_steps` in `tests/pytorch/test_expiry_before_a_step.py`.
