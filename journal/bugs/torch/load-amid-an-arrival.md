# A load while the last trainer asked for its arrival shut its job out of only some shards

**How it showed.** Found by an independent tester of loads. The last host of a declared job was paused in its first step, while another process loaded a state dict. The job got `UpdatesLost`, but its step landed on some of the loaded rows.

**The cause.** The trainer asked the shards one by one where their logs were, and did not look whether a load had come between the answers.

**The fix.** An arrival is dated as a lone trainer's first step is: shard 0 decides on which side of a load it is. One that a load has overtaken does not raise, since the loader may be a later trainer of the job.
It counts as before that load on all shards.

**What it cost.** One more call to shard 0 in that step, for a table that has ever been loaded.

**The test.** `test_a_load_amid_a_trainers_arrival_counts_on_all_shards_or_none` in `tests/pytorch/test_shutting_out.py`.

That test later failed once more, for [another cause](../../design/a-load-ends-in-a-new-generation.md).
