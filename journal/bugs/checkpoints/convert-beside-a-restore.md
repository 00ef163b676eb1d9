# A `convert` cancelled a restore, or checked none of its rows

**Found by** a model that audited the promises on the real system. Both were regressions of the restore by hidden twin: 0.3 waited, and warned.

**How it showed.** A trainer called `convert` while its absent table was being restored. The restore failed, and the trainer got its own first weights, even under `if_exists="keep"`. If the restore had other tables too, `convert` waited, and then trained the restored rows with no warning and no `RowsMismatch`.

**Cause.** Any import took over from a restore of the same names. And `create_tables` checked only the tables that it had listed before its import: every `TableExists` passed for a peer's `convert`.

**Fix.** An import that may not overwrite waits for any live restore of its names. A table that a restore or a plain import has made meanwhile is checked like a listed one, and is not marked as made here. TorchRec's `Rows` go through the same function.

**Not chosen.** Checking every table that appears meanwhile. Workers without a process group convert at once, and the first may have trained by the time that the others look, so they would get `RowsMismatch` for their own job's rows. A table that a `convert` has made after a current listing cannot be an earlier run's. Restores still take over from each other, since every rank may restore the same tables.

**Cost.** After a killed restore such an import waits about 30 s. The wait for a live one is not bounded by `timeout`.

**Test.** `test_it_waits_for_a_restore_and_checks_its_rows`, in `tests/pytorch/test_converting_in_doubt.py`.
