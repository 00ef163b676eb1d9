# A scorer could not run a model that reads a small table's weight

**Found by** a review of 0.5.

**How it showed.** The model trained, published and loaded, and then each call raised `WeightError`.

**Cause.** A scorer's `weight` was a stand-in with only a type and a device.

**Fix.** It reads a small table's rows when it is first computed with, once for each version. An export takes them as a constant. The former parameter does the same, since a model that had kept it in a list went on with its first values in silence.

**Cost.** A padded bag's weight is still refused, since a version has zeros for the padding whatever the weight had there.

**Test.** `test_a_small_weight_is_that_of_the_scorers_present_version` in `tests/pytorch/test_uses.py`.
