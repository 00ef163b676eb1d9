# Another table's shorter `ttl` ended the wait for a kept gradient

**Found by** a model that tested the latest fixes.

**How it showed.** With a `ttl` of 8 and one of 2, a gradient of the first table that was kept for 6 s found its row expired, and nobody was told.

**Cause.** A host's tables shared one watermark, so it forgot every kept date after the shortest `ttl` among them.

**Fix.** A date of that age now leaves the shared watermark and becomes one of its own table, for the rest of that table's `ttl`. A step that takes the gradient inherits it for that table only, until the step is acknowledged. Requests carry these watermarks in `Progress::kept`. A host whose tables have one `ttl` sends none.

**Rejected.** `6ab8b024` kept the date in the shared watermark, so a gradient that was never pushed stopped the shorter `ttl`. Only reporting the update was not built: a fresh gradient can inherit a copy's date, and would then have raised `UpdatesLost` in a loop that never paused.

**Cost.** One more field in requests, which is not written while it is empty. A copy that is never pushed now holds its table back for that table's `ttl`, as it does in a host with one table.

**Tests.** `test_another_tables_shorter_ttl_does_not_end_the_wait` in `tests/pytorch/test_expiry_before_a_step.py`. The test after it guards the shorter `ttl`.
