# A restore that failed destroyed the live table

**Found by** models that tested restores.

**How it showed.** After a kill of the command, an outage of 20 s, a full disk or rows that only just fitted, the table served neither its old rows nor the saved ones. Checkpoints then left it out, one update of it blocked a client's other tables, and a model with a `padding_idx` could never restart. A slow but healthy restore was taken for such a one.

**Cause.** The restore closed the table and removed its changed rows first, and only the caller could finish.

**Fix.** It loads a hidden twin, and one change of the catalog puts that in place. No table is closed. A checkpoint fails on one that 0.3 left closed.

**Cost.** See [the design](../../design/restore-by-twin.md).

**Test.** `tests/checkpoints/test_all_or_nothing.py` kills the caller, a primary, a backup and the coordinator at five stages, also on full servers with rows on disk. `tests/cluster/test_earlier_restores.py` opens what 0.3 left. Three scripts that waited for a closed table were ported to strike once the hidden one is there, and pass.
