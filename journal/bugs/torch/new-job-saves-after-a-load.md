# A job that had only just begun could save after another's load

**How it showed.** The trainers of a declared job took one step and flushed. Another process loaded a state dict. Their `save` then paired their dense weights with the loaded rows.
It was a known issue, which the developers of [the fix for late trainers](late-trainers-load-ends-its-job.md) had recorded.

**The cause.** A late trainer of such a job may load after the others' first step, so `save` could not date the job by that step. It had no date until the second step or a drain.
Dating it by the first step was tried: a late trainer's load then made the early ones' `save` raise. Only the cache knows when all had come.

**The fix.** At the end of a flush each shard's cache tells the group the date that its pushes name. A `save` that has no date asks for those, and checks each with its shard.
A client keeps them when the job is closed, so a save after that is judged alike.

**What it cost.** One call to the cache and one to each shard, for each small table, in the first save of a job that has taken a single step. No format has changed.
The cache's date [can itself be late](paused-first-step-writes-over-a-load.md#what-stays-open), if the host is paused before any shard has answered that step.

**The test.** `test_nor_can_one_that_has_taken_a_single_step_and_not_drained` in `tests/pytorch/test_shutting_out.py`.
