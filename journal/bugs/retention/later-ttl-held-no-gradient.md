# Under a `ttl` that was set later, expiry waited for no kept gradient

**Found by** the model that fixed [the dates of sums](sum-and-plain-copy-lost-their-dates.md), whose new tests failed on a converted model.

**How it showed.** A gradient that a loop kept aside for a few steps found its row expired, unreported. Every converted model was exposed, since it gets its retention after `convert`.

**Cause.** The cache's `Dates` took each `ttl` from the table as it was first opened. A new retention leaves the table's revision alone, and reached only the lanes.

**Fix.** A lane reports each change of a `ttl`, and `Dates` goes by the latest. That of a dropped or replaced table no longer counts towards the shortest.

**Cost.** One report for each change.

**Limit.** A gradient from before its host heard of the `ttl` is waited for only until the next step.

**Test.** `test_expiry_waits_for_a_kept_gradient_until_its_own_rows_are_pushed` in `tests/pytorch/test_expiry_before_a_step.py`.
