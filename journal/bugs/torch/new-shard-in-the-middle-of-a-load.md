# A trainer passed for new on a shard that it first needed in the middle of a load

**How it showed.** A trainer had stepped rows of one shard, and then got a new cache, as a save or a new job gives it. Another process fenced the table for a load. Before that process shut others out, the trainer stepped a row of a second shard.
Its later updates to that shard landed on the loaded rows, with no error. For a load that changes no row the gap lasts until its process makes an optimizer.
The developer of [the fix that dates a first step](paused-first-step-writes-over-a-load.md) suspected it, and another showed it.

**The cause.** The second shard dated the trainer after the fence. The check against the first shard looked only for a load that had already shut it out.

**The fix.** A shard also tells where its latest fence is. If the shard with a date has had a fence since, the new shard's date is put just before its own fence.
A load fences all shards twice, so whoever sees the second fence on one finds the first on all. A date between the two is still before the fence that shuts trainers out.

**What it cost.** One more commit on each shard for each table that is loaded, and a third number in the answer `LastLoad`. A step that is the first to need a shard asks one with a date if the table was ever fenced,
where it did so only if somebody had been shut out. During a load it may ask the new shard twice.

**The test.** `test_a_shard_that_it_first_needs_in_the_middle_of_a_load_shuts_it_out_too` in `tests/pytorch/test_shutting_out.py`.
