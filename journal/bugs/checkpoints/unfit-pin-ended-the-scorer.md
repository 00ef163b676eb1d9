# A pin that did not fit ended the scorer

**Found by** a review of 0.5.

**How it showed.** After an older version of another shape was pinned, every call raised.

**Cause.** The reader gave up all later versions as it loaded the pinned one, before the scorer had checked that.

**Fix.** It keeps the version that its owner has in use.

**Cost.** The scorer holds the rows in which the two differ.

**Test.** `test_a_pinned_version_that_does_not_fit_leaves_the_scorer_its_own` in `tests/pytorch/test_scoring.py`.
