# `warm_start` wiped a frozen table that another job trains

**Found by** a review of 0.5.

**How it showed.** A fork read a live table, frozen, as its source had. `warm_start` set that table back to the source's save, and its trainer got `TableDropped`.

**Cause.** It replaced every paired table, with none of the checks of a load or a roll-back.

**Fix.** A frozen table that has the saved rows stays, and one that another program has trained is refused before anything changes. So is the saved table itself once its job has trained on, frozen or not, unless the call is inside `replace_current_rows()`.
Any other table that the fork may train counts as its own, since nothing tells it from that of a fork which crashed before its first save.

**Cost.** A program that starts from its own older save in the same tables has to say so.

**Test.** The three tests from `test_a_fork_leaves_a_frozen_table_to_the_job_that_trains_it` on, in `tests/pytorch/test_forked_models.py`.
