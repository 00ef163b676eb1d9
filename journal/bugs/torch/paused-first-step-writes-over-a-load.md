# A trainer that was paused in its first step wrote over a load

**How it showed.** A trainer was paused or cut off as it took its first step. Another process loaded a state dict. The trainer woke, and its gradients landed on the loaded rows, as did all later ones.
It was a known issue, which the developers of [the fix that shuts earlier trainers out](dead-attempt-writes-over-loaded-rows.md) had recorded.

**The cause.** A push says where the shard's log was when its host began to train: its *date*. With no recent news, a cache took the date from the shard's next word, which came after the load.

**What failed before.** Dating the step by the shard's last word however old, and doing so only if the next word takes over a second. Both shut out a trainer that had only read before the load,
and neither stops one that had never heard from the shard.

**The fix.** Before `embank.torch.Optimizer` hands a step over, it asks the shards of that step's rows for their positions, unless it has done so before, and gives them to the cache (`torch/_shutting_out.py`).
So the dates are fixed before the step is accepted. A shard that is first needed later is asked then. If that shard has ever seen a load of the table, one with an earlier date is asked whether the load came since,
and the step raises `Conflict` if so. The cache of the job after a save is given the same dates. A trainer that is paused before it has asked has not trained yet, and counts as new.

Waiting for all shards would be simpler, but a step would then wait for a shard that has none of its rows. Until now every first step waited for shard 0.

**What it cost.** For each small table, one call to each shard instead of one to shard 0, one after another and once in all. A first step now waits while a shard of its rows is down, though it could have been held.
A step that is the first to need a shard, of a table that was once loaded, and has no row on a shard with a date, waits for one such shard. Until a table has a date on every shard, each step hashes its ids once more.
A trainer that is shut out stays so in a job of its own that it declares anew. No format has changed.

**The tests.** `test_a_trainer_that_is_paused_in_its_first_step_is_shut_out` and the three after it in `tests/pytorch/test_shutting_out.py`, and `also_if_it_was_paused_like_that_but_had_asked_them_for_their_positions` in `crates/cache/tests/cache/loads.rs`.

## Declared jobs whose trainers wait for each other

These were at first still dated by their caches, since an early trainer's position would have the job shut out by its own late trainer's load.

Trainers that share a cache, and wait for no other host, now each ask all shards before their first step. The cache goes by the latest of those dates, until it has taken that step.
And from its third step on, when all trainers have come, any declared job is dated as a lone trainer is.

It costs such a first step one call to every shard for each small table, so it waits for a shard that is down even if it has no row there. The others' rows may be on it, and the last trainer's load has undone their dates.
The tests are `test_trainers_that_share_a_cache_are_shut_out_if_paused_in_their_first_step` and the one after it.

## Declared synchronous jobs of several hosts

In its first two steps such a job was still dated by the close of a round, which a paused host could put off until after a load. The job could then save too.
Its hosts' dates cannot be joined in a cache, and no host can tell its own late trainer's load from a stranger's.

Now its trainers ask all shards as well, and a host's parts name the answers as its *arrivals*. A primary that has the whole round does not log it, but refuses it with `Met`, which gives the latest arrival for each table.
The hosts put that date on their rows and send the parts again, and those are checked as any others are. A host that has missed the answer makes the primary give it again.
So every host has the date before anything lands, and a failover loses nothing. Keeping the date in the log, for repeated acknowledgements, would have changed the format on disk.

A table gets a date only if some host trains it in that round and all hosts name it. One that steps by hand names none, and may have come last and loaded. Such a job is dated as before.
A host that leaves its job before the answer goes by its own arrival. A load that comes before the last trainer has asked still passes for that trainer's own, as it must.

It costs a job's first step one call to every shard for each small table, so that step waits for a shard that is down, as the second always did. The first round is sent twice.
So is the second, if a host had no gradient for some small table in the first. Jobs that `embank.torch.Optimizer` declares itself are not touched. A round's tag has two more fields and there is a new refusal. Nothing new is stored.

The tests are `test_so_are_synchronous_hosts_that_are_paused_in_their_first_steps` and the two after it in `tests/pytorch/test_shutting_out.py`, and the last two in `crates/replica/tests/rounds/fences.rs`.

## What stays open

**A worker that calls `update` or `Job.step` itself.** No fix is possible while `update` "waits only while a row is at its write bound or the buffers are full", and short of trusting clocks. Take two runs in which a worker
reads, is cut off, makes its first update, and is connected again. In one the load comes just before the update, in the other just after. The worker sees the same in both, since it hears nothing meanwhile.
So it sends the same, and the shards, whose logs are the same too, answer alike. But the update must land in the first run, where the worker had only read, and must not in the second.
A generation of the table, noted when it is opened or read, changes nothing in that: it refuses both. The two runs are `also_if_it_was_paused_before_the_shards_had_heard_of_that_step`,
which is expected to fail, and the last test in `loads.rs`.
