# Trainers that a load had shut out wrote two steps over it in their next job

**How it showed.** Found by an independent tester of loads. Two hosts trained in a declared job, closed it, and declared the next with the same optimizers. Another process loaded a state dict.
Their next two steps landed on its rows, with no error.

**The cause.** In the first two steps of a job that waits for several trainers, a trainer told its cache no dates, not even those that it had from before. And the dates of a job of one step, which only its cache knew, were lost when the next was declared.

**The fix.** A trainer that has dates checks them in those steps, and tells its cache as in any other. Declaring a job keeps the dates of the last one.

**What it cost.** A call to one shard for each small table in those two steps. A late trainer's load shuts out one that has trained before from the first step on, where it did from the third.

**The test.** `test_only_anothers_load_shuts_trainers_out_of_their_next_job` in `tests/pytorch/test_shutting_out.py`.
