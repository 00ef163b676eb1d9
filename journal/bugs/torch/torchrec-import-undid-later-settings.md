# TorchRec's import undid later bounds, `eps` and `weight_decay`

**Found by** a model that tested [the same fix for retention](../cluster/torchrec-import-undid-a-retention.md).

**How it showed.** `Staleness(read_bound=0, write_bound=1)` was set after the model had been sharded. After `Rows.import_from` the bounds were 128 and 64 again.

**Cause.** The import took only the retention from the cluster. The other settings came from the handles, and dated from their opening.

**Fix.** It takes every setting that can change from the table as it is when the import begins.

**Cost.** None. A setting that is changed during an import still goes with the old table.

**Test.** `test_an_import_keeps_the_other_later_settings_too` in `tests/pytorch/with_torchrec/test_first_rows.py`, seen failing without the fix.
