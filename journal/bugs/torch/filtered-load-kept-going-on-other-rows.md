# An object that filters its keys kept going on other rows

Found by an independent tester of [the fix](resume-disturbs-other-objects.md) that caused it.

**How it showed.** An object loaded only those keys of its saved state that its model's `state_dict()` had. `resume(tables="keep going")` on an empty cluster then raised nothing, and paired trained dense weights with untrained rows.

**The cause.** That fix gave a state dict that is taken during the load a small table's rows in place of its fingerprint. The filter then dropped the saved fingerprint, and nothing was checked.

**The fix.** That part is undone. Such a state dict has no rows again, which raises when it is loaded later and is a known issue.

**The test.** `test_an_object_that_loads_only_the_keys_it_has_...` in `tests/pytorch/test_resuming.py`.
