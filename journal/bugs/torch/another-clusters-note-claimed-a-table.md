# An experiment's note made a roll-back wipe another job's table

**Found by** a model that tested the fixes of saves.

**How it showed.** An experiment trained its own cluster's copy of a table that the job only read. The job's roll-back then undid the owner's 50 updates.

**Cause.** The experiment wrote its note under the id of the save's run.

**Fix.** On another cluster a run has another id, made from the two.

**Cost.** None.

**Test.** `test_what_an_experiment_trains_on_another_cluster_is_not_the_jobs_own`, in `tests/pytorch/test_successors.py`.
