# `warm_start` gave every rank the first rank's weights

**Found by** a review of 0.5.

**How it showed.** Rank 1's own head predicted -3 in the fork and 3 in the source. A scorer with `strict=False` likewise passed over `rank1.NAME`.

**Cause.** It never read what differed between the ranks.

**Fix.** Each rank gets its own. With another number of ranks, and in a scorer, such a parameter must be named in `resized`.

**Cost.** None.

**Test.** `test_weights_that_differ_between_ranks_go_to_their_ranks_or_are_named` in `tests/pytorch/test_uses.py`.
