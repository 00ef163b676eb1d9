# After a restore, a small table refused the state dict of that very moment

**How it showed.** Found by an independent tester of the clients. After `client.restore`, `load_state_dict()` raised `HistoryChanged` for a small converted table, and worked for a large one.
That ended a resumed Lightning fit under `ddp_spawn`, whose parent process is handed the final weights.

**The cause.** A fingerprint is compared through a new handle, and the table is then reopened. A small table's rows were compared through the handle of the history that the restore had ended.

**The fix.** If that handle is over, the rows are compared with the table that now has the name. If they are the same it is reopened, and nothing is written.
If they differ the old error stands, since a survivor of a roll-back must not write its rows over the new job's.

**What it cost.** A load of a small table makes two more reads of one row.

**The tests.** `test_a_state_dict_loads_after_its_checkpoint_was_restored`, its twin on ranks and `test_a_survivor_cannot_load_other_rows_over_restored_ones` in `tests/pytorch/test_resuming.py`.
