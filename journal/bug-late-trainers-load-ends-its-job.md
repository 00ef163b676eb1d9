# A trainer that came late, and loaded the same checkpoint as the others, ended their job

## How it showed

Every trainer of a declared job ran one script: load a state dict, declare the job, make the optimizer, train. If one had taken its first step, or only its first lookup,
before another had loaded, it got `UpdatesLost`, or `Conflict` from `save`. Or the late host's load waited for its own job until the timeout, and raised `Conflict`.

## The cause

[A load waits for other jobs, and shuts out their trainers](bug-dead-attempt-writes-over-loaded-rows.md). Trainers with no process group do not meet before their first step,
so the early ones looked like an earlier attempt.

## The fix

A job whose trainers wait for each other has begun only once all have come. A synchronous host dates its training by the first round that closes, a shared cache forgets
what it has heard when a trainer joins, and `save` goes by the third step. A load does not wait for a host whose first round is still open. If that job is dead, the fence stops it.

## What it cost

One more call to the cache when a job is declared. Such a job that is paused as a whole within its first two steps, and holds nothing, can still save after another's load.
Hosts that run freely never wait for each other, so a late one's load does replace what the others have trained, and still shuts them out.

## The test

`test_a_late_trainer_of_a_job_loads_the_same_rows` in `tests/pytorch/test_shutting_out.py`, and the last test in `crates/replica/tests/rounds/fences.rs`.
