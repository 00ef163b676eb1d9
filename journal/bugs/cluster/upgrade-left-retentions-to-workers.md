# After an upgrade, workers could change the operator's retention

**Found by** the models that made and reviewed [the earlier fix](workers-token-overrides-a-retention.md), which left this gap.

**How it showed.** On a folder of 0.3, the workers' token could end the operator's limits, or set `max_rows=1` on a table that the operator had filled, until the operator named its limits again.

**The cause.** Version 0.3 did not record whose table it was, and the missing field read as "the workers'".

**The fix.** The field has three values, and workers have their wider rights only where it says that the table is theirs (`TableInfo::is_workers`).

**What it cost.** A worker's script that raises a limit of its own table from 0.3 is denied, until the operator's token has made that change. So it is on a table from an earlier build of 0.4, which wrote nothing for "the workers'". The field's number and encoding are the same, and a workers' table takes three more bytes.

**The test.** `test_a_table_whose_owner_was_not_recorded_is_the_operators` in `tests/cluster/test_who_removes_rows.py`, seen failing without the fix. A folder that `0b440a62` had just written was tried too.
