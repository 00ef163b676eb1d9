# A trainer that had only looked up before a load was shut out of some shards

**How it showed.** Found by an independent tester of saves and loads, partly as a regression of `347e4e4d`. A trainer looked rows up, another process loaded, and within a second the trainer took a first step on few rows.
That step's shards took its updates from then on, the others refused them, and `save` succeeded.

**The cause.** A first step asks only the shards of its rows for a date. On the others the cache took the position of its latest answer, which was from before the load, and kept it as the earlier one.

**The fix.** When a trainer gives dates before the first step, a shard that has none forgets what it has heard, and is dated by its next word. The trainer still asks it before a step has rows there, and raises if a load has come between.

**What it cost.** One empty read of each shard that a first step does not touch. The step does not wait for it.

**The test.** `test_one_that_looked_up_just_before_a_load_trains_all_shards_after_a_first_step_on_one` in `tests/pytorch/test_shutting_out.py`.
