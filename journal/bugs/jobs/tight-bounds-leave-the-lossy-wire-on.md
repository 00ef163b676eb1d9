# Bounds that imply `slack=0` left the lossy wire on

**Found by** a model that tested the documented limits.

**How it showed.** Two hosts' rows ended 10% off exact training.

**Cause.** The default wire went by `slack` as it was given.

**Fix.** It goes by the bounds too (`Staleness::forbids_slack`), and by `max_read_delay`.

**Cost.** Such jobs send `f32`, unless they give `wire="compact"`.

**Test.** `test_a_bound_that_implies_no_slack_gives_exact_sums` in `tests/jobs/test_exact_by_default.py`.
