# An export with one example tensor for all features read only one

**Found by** a review of 0.5.

**How it showed.** Both programs looked up one feature's ids in every table.

**Cause.** `torch.export` takes one tensor object for one input.

**Fix.** `export` clones the example's tensors.

**Cost.** None.

**Test.** `test_an_export_tells_its_inputs_apart_and_pools_nothing_beyond_the_last_offset` in `tests/pytorch/test_uses.py`.
