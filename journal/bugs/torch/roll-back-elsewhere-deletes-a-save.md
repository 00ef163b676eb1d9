# A roll-back on another cluster deleted a live job's save

**Found by** a model that tested saves.

**How it showed.** Production's finished `tables=False` save vanished, and production resumed from step 50 in place of 400.

**Cause.** A roll-back removed all later saves without rows, whichever cluster they described.

**Fix.** It removes only those whose cluster and tables it has rolled back. Others are passed over on this cluster alone.

**Cost.** None.

**Test.** `test_a_roll_back_on_another_cluster_leaves_the_latest_dense_save_to_its_job`, in `tests/pytorch/test_whose_saves.py`.
