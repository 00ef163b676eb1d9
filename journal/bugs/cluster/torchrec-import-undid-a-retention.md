# TorchRec's import undid a later retention

**Found by** a model that followed a tester's lead, that replacing a table drops the operator's retention.

**How it showed.** A retention was set after the model had been sharded. After `Rows.import_from`, the table had its earlier one again.

**The cause.** That call is meant to change only rows, but made its tables with the settings that the handles had when they were opened.

**The fix.** It takes the retention that the table has when the import begins.

**What it cost.** One more call to a coordinator. A retention that is changed during an import still goes with the old table.

**The rest of the lead is no bug.** `convert(if_exists="replace")` and `import_table(overwrite=True)` do end the old retention. But they make a new table with the caller's settings, as a drop would, and only the operator's token may do so.
An inherited `max_rows` would evict the new rows unasked. The guide now says so, and `test_only_the_operator_ends_a_retention_by_replacing_its_table` pins it.

**The test.** `test_an_import_keeps_a_retention_that_was_set_after_the_model_was_built` in `tests/pytorch/with_torchrec/test_first_rows.py`, seen failing without the fix.
