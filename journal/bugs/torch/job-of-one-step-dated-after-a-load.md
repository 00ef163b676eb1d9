# A job of one step saved after another's load, if it drained or stepped first

**How it showed.** Found by an independent tester of saves and loads. Two trainers of a declared job took one step, and another process loaded. They drained, or stepped and got `UpdatesLost`, and then `save` paired their dense weights with the loaded rows.
If they closed the job and stepped, their updates landed on those rows.

**The cause.** Such trainers ask for their date only at a drain or a second step, which here came after the load. That date was preferred to the right one, which the job's cache had.

**The fix.** A save, and the first step after the job, take the earlier of the two for each shard.

**What it cost.** A save asks a shard once more for each date that this moves.

**The test.** `test_a_job_of_one_step_is_not_dated_anew_after_a_load` in `tests/pytorch/test_shutting_out.py`.
