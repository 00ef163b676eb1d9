# A roll-back applied a refused setting, and undid an earlier one

**Found by** a model that tested the latest fixes. The first half was a regression of [this fix](roll-back-took-a-stale-weight-decay.md).

**How it showed.** `client.table` refused `weight_decay=0.5` because a job was training the table, and the next roll-back applied it. And a `weight_decay` that had been accepted went back to the save's 0 if a later `client.table` named only `eps`.

**Cause.** The optimizer was noted as named before it could be refused, and each one replaced the last whole.

**Fix.** It is noted once the table has it. A setting that is left out stays named if the table still has that value, so one of a table that was since replaced or changed by others does not come back. The roll-back itself no longer names the settings that the script left out.

**Cost.** None.

**Test.** `test_a_roll_back_does_not_apply_a_setting_that_was_refused` and the two after it in `tests/pytorch/test_rolling_back.py`, seen failing without the fix.
