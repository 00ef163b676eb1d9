# An exported bag pooled ids beyond its last offset

**Found by** a review of 0.5.

**How it showed.** Ids that only filled the input up were added to the last sample.

**Cause.** The last offset was dropped.

**Fix.** Those ids go into a bag that is cut off. The loaded model cuts them off too, since PyTorch's kernels disagree on them.

**Cost.** None.

**Test.** `test_an_export_tells_its_inputs_apart_and_pools_nothing_beyond_the_last_offset` in `tests/pytorch/test_uses.py`.
