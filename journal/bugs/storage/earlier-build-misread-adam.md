# The earlier build restored a table with another Adam

Found by an independent tester of the operator's tools.

**How it showed.** `5dff9c7` restored a newer checkpoint of a table with `corrects_eps`, with no error. One small gradient then moved a row by 0.24 in place of 0.91.

**The cause.** Manifests and export indexes are JSON, whose unknown fields are skipped. `corrects_eps` and `decays_first` were added without raising their format.

**The fix.** A manifest has format 4, and an index format 2, if a table in it has either setting. The earlier build refuses those. All others keep their format, so going back by checkpoint still works for them.

**What it cost.** A serving reader of the earlier build refuses such a table's exports too, so upgrade the readers first.

**The test.** `test_files_have_a_format_that_the_earlier_build_refuses_...` in `tests/checkpoints/test_tables_restored.py`.
