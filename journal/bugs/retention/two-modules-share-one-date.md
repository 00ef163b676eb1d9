# Two modules on one table shared one date

**Found by** a model that tested the latest fixes.

**How it showed.** On a table with a `ttl`, a gradient that was 0.75 `ttl` old trained a fresh row, and no update was counted as overtaken. There were two triggers, each with and without a job.

1. A second module on the table once had a backward pass that was neither stepped nor cleared. From then on, the first module's skipped batches kept their dates, and its next gradient shared the stale one. This came with [an earlier fix](gone-gradient-kept-its-date.md).
2. While the gradient waited in `.grad`, a second module's optimizer stepped the table, or `Table.update` was called. This is older.

**Cause.** The cache keeps one date for each trainer and table. `take_dates_back` spares it while any other bank is dated, however long ago, and any update of the table ends it.

**Fix.** The date belongs to one optimizer's modules at a time. Before a module dates a gradient or pushes one, it sets aside the dates that other optimizers' modules have for its tables, as is done for a kept copy. Their own step puts them back. This also mends a third trigger, which the test found: a gradient shared an idle module's date with no skipped batch between.

**Still open.** `Table.update` ends the date as before. It does not pass through the PyTorch layer, so nothing there can act first. Setting every gradient's date aside would cover it, but takes several calls to the cache for each module in each step. A hook in `Client.update_many`, or a date for each holder in the cache, would be better. Neither was built, for lack of time.

**Cost.** Up to four more calls to the cache for each module and step, only where several optimizers' modules have gradients for one table at the same time.

**Test.** `test_each_module_on_a_table_has_a_date_of_its_own` in `tests/pytorch/test_expiry_before_a_step.py`. Eight of its ten cases fail without the fix, and the other two guard a discard. [A later design](../../design/a-lookup-dates-its-gradient.md) has replaced the fix and that test.

A model that tested this fix found nothing worse, but an older gap: backward passes before one step share the first one's date. That is a known issue, for which no fix was built.
