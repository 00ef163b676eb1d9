# A load after `restore_tables` moved the job on by 62 steps

Found by an independent tester of the clients.

**How it showed.** With the recipe for `torch.distributed.checkpoint`, two hosts and a small converted table, the resumed job ended with other bits than the one that went on. Nothing was lost.

**The cause.** A load of rows drains the job first. That takes empty steps even if nothing is held, and the step seeds the rounding.

**The fix.** It does not drain a job that a restore has just declared and that no rank has stepped (`python/embank/torch/state/_loading.py`).

**What it cost.** One more gather for each table of a load.

**The test.** `test_a_job_that_rolls_back_has_the_bits_of_the_one_that_went_on[state dict]` in `tests/pytorch/test_rolling_back.py`.
