# A trainer that came late, and loaded the same checkpoint as the others, ended their job

## How it showed

Every trainer of a declared job ran one script: load a state dict, declare the job, make the optimizer, train. If one had taken its first step, or only its first lookup,
before another had loaded, it got `UpdatesLost`, or `Conflict` from `save`. Or the late host's load waited for its own job until the timeout, and raised `Conflict`.

## The cause

[A load waits for other jobs, and shuts out their trainers](dead-attempt-writes-over-loaded-rows.md). Trainers with no process group do not meet before their first step,
so the early ones looked like an earlier attempt.

## The fix

A job whose trainers wait for each other has begun only once all have come. A synchronous host dates its training by the first round that closes, a shared cache forgets
what it has heard when a trainer joins, and `save` goes by the end of the second step, or of the optimizer's drain. A load does not wait for a host whose first round is still open. If that job is dead, the fence stops it.

## What it cost

One more call to the cache when a job is declared.
Hosts that run freely never wait for each other, so a late one's load does replace what the others have trained, and still shuts them out.
`resume(tables="keep going")` loads no rows, so they may call that one after another: `test_free_running_hosts_may_resume_one_after_another`.

## The test

`test_a_late_trainer_of_a_job_loads_the_same_rows` in `tests/pytorch/test_shutting_out.py`, and the last test in `crates/replica/tests/rounds/fences.rs`.

## A job that has only just begun can save after another's load

That fix at first dated a job for `save` only as its third step began. One that was paused before then, and held nothing, saved its dense weights with another's rows.
It is now dated as soon as its second step or `optimizer.drain()` has returned, since both wait for all trainers. That moves one call to a shard a little earlier.
The test is `test_a_job_that_has_just_begun_cannot_save_after_a_load`.

That left a load that comes after the first step and before either, [which has a file of its own](new-job-saves-after-a-load.md).
