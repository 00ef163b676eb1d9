# A dead attempt's gradients landed on rows that the restart had loaded

## How it showed

A job of two hosts crashed, and the restart called `load_state_dict()`. Half a timeout later the surviving host's agent gave up on
the other, and delivered what it held on top of the loaded rows.

## The cause

The load drained only its own job. An overwrite shuts no writer out.

## The fix

A primary remembers, for each connection, the tables for which a synchronous job's host has had gradients and has not drained.
A load asks every shard, and waits until no other job has such a host. At the client's timeout it raises `Conflict`, having written nothing.

## What it cost

A call to every shard for each table that is loaded, and a new call in the protocol. A restart waits for the survivors. If a host's whole
machine has gone, loads are refused until TCP notices, which takes from one to about fifteen minutes. A roll-back need not wait.

## The test

In `tests/pytorch/test_state_dicts.py`, `test_a_load_waits_for_the_gradients_of_an_earlier_attempt` and the one after it.

## Survivors that the servers had lost sight of

A host is unknown to a new primary until it sends another part, and to any primary once its connection has broken. Its gradients
still landed. Closing its writer would not help: it opens another, and sends the same rows as plain pushes that name no job.

So a load now logs a `Fence` for the table on every shard, and then reads the rows that it must set. Each block of a push says how far
its host has heard of the log, and a shard refuses one from before the fence. A host that is training sends it again, as one who has
heard. A host whose job is over, and which is synchronous or has been cut off since its last step, keeps the position at which it
last trained. It gives up on that table, reports the loss, and delivers its other tables (`cache/src/stream/heard.rs`).

At first every job that was over counted as a survivor. A sound solo job that took a step on its cached rows just after another
process's load, and then closed, lost that step. Hence the condition of having been cut off.

A worker that is still training, or that sends before it has learnt that its job is over, is a live writer, as beside any `overwrite`.

It costs each table that is loaded two commits on every shard and one more read, a few bytes for each table in a push, and one retry for
a live worker after someone's load. The workers' token may log a fence, as it may overwrite rows.

The tests are `test_no_gradient_of_an_earlier_attempt_lands_on_rows_loaded_after_a_failover` and the three after it, of which the
last two are for what must not be shut out.

## A part that was already waiting in its round

A part was checked against the fence only when it came. One survivor's could then wait in an open round, through the fence and the load, and land when the next survivor closed that round.
The load did not wait for it either if, as after a failover, the primary had seen that host only drain. A free-running part did the same while it waited for its timer.

A round is now checked again just before it is logged. If a fence would stop any of its parts, its hosts are asked to send theirs again. That costs a lookup for each table in a part.
The tests are in `crates/replica/tests/rounds/fences.rs`.

## A host that was paused, and a step that a survivor takes alone

Both still landed on the loaded rows. A process that was stopped during the load, and closed when it woke, had met no outage. One with
no declared job never counted as over. And a synchronous host that held nothing took its own next step as proof that its job was alive.

Now a timer that is 2 s late counts as an outage, and for a second after it the host does not say that it has heard of a fence, so that it
can first notice that its trainers have gone. Closing a client ends its undeclared job. A synchronous host's position moves on only when a
round closes. It costs a live worker that second, if it was paused while another process loaded its table.

The tests are `test_a_load_shuts_out_a_trainer_that_was_paused_and_wakes_only_to_close` and
`test_a_step_after_a_load_counts_only_if_the_whole_synchronous_job_takes_it`. The simulator's `fences` mode logs fences among all other
faults, and checks that only a job that is over loses anything to them, and says so.

Still open: a paused trainer that wakes and trains on. It does all that a second, sound trainer of the table does, and sends the same
bytes. Tables may have several trainers, and a load must cost those nothing, so no rule in the cache or the shard can stop one and spare
the other. Only the user knows which it is, and says so with `if_exists="replace"` or a roll-back.
`test_a_load_shuts_out_a_trainer_that_was_paused_and_trains_on` shows it.
