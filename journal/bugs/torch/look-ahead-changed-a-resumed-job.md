# With look-ahead, a job that rolled back gave other bits than the one that went on

**How it showed.** A DDP job of two hosts with default settings was killed and rolled back. After 50 more steps its rows differed by up to 0.014 from those of a job that had only saved. Every update was counted once.
`int16`, background saves, `publish`, evaluation and `in_backward` were suspected, and turned off one by one to no effect. Without `prefetch` the bits were the same.

**The cause.** A save declares the job anew, and `prefetch` announces nothing in a job's first step. But the batch that it had announced before the save was still read as one group, while
a job that resumes reads table by table. That made no difference until blocks of the `compact` wire began to span tables. The test of this promise missed it, with two tables of different rules.
A TorchRec pipeline differed too. After a resume it announced its first batches, which the job that went on had announced only to its predecessor.

**The fix.** In a new job of several hosts, `prefetch` forgets its guesses, as a model's own hooks already did. TorchRec's collections announce nothing until the job has taken a step.

**What it cost.** The first step after a drained save waits for each table in turn, and the search for ids runs again. With 400 tables that step took 1,412 ms of the trainer's CPU, where others take about 55.
The search compared every table with every column. With an index of the columns it takes 234 ms, and 14 against 5 with 26 tables. Those are single runs on a busy machine.

**The tests.** `test_a_resume_gives_the_same_bits_if_tables_are_read_together`, and `check_a_resume_repeats_the_bits_of_a_pipeline_that_went_on`.
