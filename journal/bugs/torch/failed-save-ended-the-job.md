# A save in an outage of the coordinators ended the optimizer's job for good

Found by an independent tester of the clients.

**How it showed.** With two ranks on a host, `save` raised `Unavailable` while no coordinator answered. Repeated later it succeeded, but every `step()` then raised that the job had been taken over.

**The cause.** A save ends the job and declares the next, whose agent needs a coordinator. If that failed, the closed job stayed, and no later save declared one.

**The fix.** A save first asks a coordinator, so in an outage that has begun it leaves the job alone. If one begins in its midst, the next save or restore declares the job, and until then `step()` says to repeat that call (`python/embank/torch/ranks/_job.py`).

**What it cost.** One more call to a coordinator in each save.

**The test.** `test_ranks_train_on_after_a_save_that_met_an_outage_of_the_coordinator` in `tests/pytorch/test_saves_in_trouble.py`.
