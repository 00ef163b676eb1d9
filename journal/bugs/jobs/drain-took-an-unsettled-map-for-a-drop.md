# A drain took an unsettled map for a drop

**Found by** the audit.

**How it showed.** A drain raised `TableDropped` for a live table, while an operator changed another table's retention.

**Cause.** A regression of the fix for [restores of one table](job-ended-well-after-its-table-was-restored.md). A coordinator lists no table while its map is changing, and the drain took absence for proof.

**Fix.** It asks for each unlisted table by name, and believes only `TableNotFound`.

**Cost.** Up to half a second more in such a drain or close.

**Test.** `tests/jobs/test_end_of_a_job.py`: `test_a_drain_does_not_take_an_unsettled_map_for_a_drop`.
