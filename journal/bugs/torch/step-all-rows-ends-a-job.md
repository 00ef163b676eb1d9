# `step_all_rows` ended a job of several hosts in its first step

**How it showed.** On two hosts and two shards, a table of 39 MiB was converted with `step_all_rows=True`. The first step was inexact, and raised `JobEnded`.

**The cause.** Every host then pushes every row, and may send a shard only 32 MiB / hosts in a step. Nothing compared the two.

**The fix.** Once it has declared its job, `Optimizer` counts what each shard would get (`check_dense_step`). If that would end the job, it closes it and raises `ValueError` on every rank, before any step.
A job whose tables all have slack is not refused, since it only gets a warning. Other tables' batches cannot be known then, and can still take a step past its share.

**A fault of that fix.** It added up all such tables, and so refused jobs that had worked: those with a large frozen table, or with tables that take turns, as a model's two heads may.
Now `Optimizer` refuses only a trained table that is too large alone. If the tables would not all fit together, each `step()` counts those that have a gradient, and raises before it hands any over.

**A corner of that.** It was one rank's count, so two ranks of a host that stepped different tables still ended the job. Each rank then added its tables to a list for that host and step in the process group's store.

**Faults of that list.** A table stayed on it after its `step()` had raised, so a rank had to take it off again, and a neighbour that stepped meanwhile was refused. And a store in a file (`file://`)
never shrinks, so it grew by 100 to 200 bytes for each rank in each such step. The list is gone. The host's cache makes the check as it takes a rank's gradients, against those that it has taken from the others.
It does so only where the tables would not all fit together, and no rank waits for another, so `Join` is not affected.

**The tests.** `test_step_all_rows_counts_only_what_was_handed_over_and_leaves_nothing_in_the_store`, `test_step_all_rows_does_not_count_a_gradient_that_was_dropped`, `test_step_all_rows_is_refused_before_any_step_only_if_it_would_end_the_job`, `test_step_all_rows_counts_only_the_tables_that_step_together` and `test_step_all_rows_counts_the_tables_of_all_ranks_of_a_host` in `tests/pytorch/test_jobs.py`.
