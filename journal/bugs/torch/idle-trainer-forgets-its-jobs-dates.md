# A trainer that had not stepped a table saved after a load, or wrote over it in its next job

**How it showed.** Found by an independent tester of loads, in three ways. Each time one trainer of a job had stepped a small table, another had not, and a stranger then loaded it. The idle one got no error.

- In a declared job with a shared cache, or of at most two steps, its `save` succeeded, and its first gradient in the next job landed on the loaded rows.
- So did a rank's after a `save` that had raised.
- The developer found the same on any host whose dense optimizer was made from `model.parameters()`.

**The cause.** Only the job's cache had the date, and it was kept only by a save that succeeded. And a table passed for frozen if the dense optimizer held its anchor.

**The fix.** One rule takes the place of [the save's own](idle-rank-writes-over-a-load-after-a-save.md). A step notes each small table that is not frozen, if the host or synchronous job has other trainers.
For those tables a save goes by the cache's dates, and declaring the next job keeps them, as for the tables that the trainer has stepped.

**What it cost.** A save has one meeting of the ranks fewer, and asks one shard about each such table. [The needless error for unused tables](untrained-table-shuts-a-job-out.md) now also comes with such a dense optimizer,
and in the next declared job of trainers that share a cache. A rank on which the table is frozen no longer keeps its host's date over a save, as was already so between hosts.

**The tests.** `test_an_idle_trainer_is_shut_out_of_its_save_and_next_job` and `test_an_idle_rank_is_shut_out_also_after_a_save_that_raised` in `tests/pytorch/test_shutting_out.py`.
