# Expiry did not wait for a gradient that was carried past a step

**Found by** a review of 0.5.

**How it showed.** A loop kept a gradient aside for some steps, and its row expired meanwhile. The update started a new row, with a warning. The same held for a gradient from before its host had heard of the `ttl`.

**Cause.** A table's step ended the hold of all its lookups, whether or not it had their gradients.

**Fix.** A pack of ids owns the lookups that its rows are from, and merged packs share them. A step closes those of its own packs, and names the dates of the rest that are still alive. The cache holds expiry back from there, for one `ttl` at most. No tensor is watched, which was the trouble with [the first design](../../design/a-lookup-dates-its-gradient.md): a lookup that lives too long only keeps rows longer.

**Cost.** Each lookup of a pack allocates a small record, which was not timed. A loop that keeps graphs or gradients which it never steps delays expiry by up to a `ttl`. A compiled forward pass keeps no pack, so one that is carried past a step before its backward pass is still only reported.

**Test.** `a_gradient_that_each_step_says_it_carries_is_waited_for_until_it_is_a_ttl_old` in `crates/cache/tests/cache/expiry.rs`, and `test_expiry_waits_for_a_gradient_that_is_carried_past_steps`.
