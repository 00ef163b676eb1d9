# Lightning's `load_from_checkpoint` raised on several ranks

Found by an independent tester of the clients. It is partly fixed.

**How it showed.** `HistoryChanged`, in two cases: after `trainer.fit` of another instance, and before the `Trainer` had started the ranks. No row was wrong.

**The cause.** In the first, `restore_tables` ended only the jobs of the model that it was given. The earlier model's stayed open, and the load stepped it in the old history.
In the second there is no process group yet, so each rank restores by itself, and the later shuts out the earlier as any restore does.

**The fix.** `restore_tables` also ends any other optimizer's job over its tables (`python/embank/torch/saves/_table_checkpoint.py`).

**What it cost.** That optimizer's next step says to roll its own model back too, where it raised `HistoryChanged`.
At first even that gave it no new job, as a second tester found: see `test_the_first_model_trains_on_once_it_is_rolled_back_too`.

**What stays open.** The second case. Such a rank looks just like the survivor of an earlier attempt, which a restore must shut out. No fix was tried.

**The tests.** `test_a_second_model_is_rolled_back_while_the_first_has_its_job` in `tests/pytorch/test_rolling_back.py`. The last one there is expected to fail.
