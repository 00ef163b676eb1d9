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

The fence does not stop a worker that is still training, or that sends before it has learnt that its job is over. The last section is about those.

It costs each table that is loaded two commits on every shard and one more read, a few bytes for each table in a push, and one retry for
a live worker after someone's load. The workers' token may log a fence, as it may overwrite rows.

The tests are `test_no_gradient_of_an_earlier_attempt_lands_on_rows_loaded_after_a_failover` and the three after it, of which the
last two are for what must not be shut out.

## A part that was already waiting in its round

A part was checked against the fence only when it came. One survivor's could then wait in an open round, through the fence and the load, and land when the next survivor closed that round.
The load did not wait for it either if, as after a failover, the primary had seen that host only drain. A free-running part did the same while it waited for its timer.

A round is now checked again just before it is logged. If a fence would stop any of its parts, its hosts are asked to send theirs again. That costs a lookup for each table in a part.
The tests are in `crates/replica/tests/rounds/fences.rs`.

What it cost: a living job sends such a round again. Fences every 10 ms, on a table that it trains, kept its round open for as long as they came, and it then went on to the same bits.
Loads cannot come so: one that finds the rows changed shuts that job out.

## A host that was paused, and a step that a survivor takes alone

Both still landed on the loaded rows. A process that was stopped during the load, and closed when it woke, had met no outage. One with
no declared job never counted as over. And a synchronous host that held nothing took its own next step as proof that its job was alive.

Now a timer that is 2 s late counts as an outage, and for a second after it the host does not say that it has heard of a fence, so that it
can first notice that its trainers have gone. Closing a client ends its undeclared job. A synchronous host's position moves on only when a
round closes. It costs a live worker that second, if it was paused while another process loaded its table.

The tests are `test_a_load_shuts_out_a_trainer_that_was_paused_and_wakes_only_to_close` and
`test_a_step_after_a_load_counts_only_if_the_whole_synchronous_job_takes_it`. The simulator's `fences` mode logs fences among all other
faults, and checks that only a job that is over loses anything to them, and says so.

## A paused trainer that wakes and trains on

It wrote over the loaded rows, and could save them with its own dense weights. It sends the same bytes as a second, sound trainer, so no rule can stop one and spare the other.
A limit on how long a trainer may be silent would make the outcome depend on timing. So a load now begins a new history of the table, as a restore does, and stops both.

Each block of a push says where the shard's log was when its host began to train the table (`cache/src/shard/training.rs`). After its fence a load logs `ShutOut`, and the shard then refuses
blocks that name an earlier position. Those who take part in the load begin anew, as does whoever makes a new optimizer or calls `reopen()`. A save is no push, and it replaces the job's cache.
So a save, and the first step after it, ask a shard and raise `Conflict` (`torch/_shutting_out.py`).

A process that has no optimizer, and whose load changes no row, may be an evaluator. It logs only the fence, and shuts the trainers out if it makes an optimizer later.

What it cost: **a sound trainer is now shut out by another process's load,** with an error that says how to go on. So hosts that run freely and all load a checkpoint must do so before any trains.
A load takes two more commits on every shard. Each small table costs a call to one shard in its first step and in the step after a save, and a push is a few bytes longer for each table.

Its limits: a host dates its training shard by shard, by that shard's next word, so one that is paused within that round trip passes there for new. A job that the user declares anew counts as a new trainer.

The tests are `test_a_load_shuts_out_a_trainer_that_was_paused_and_trains_on` and `tests/pytorch/test_shutting_out.py`. Two earlier tests demanded that a trainer's updates land on rows
that another had changed by a load, which is this bug. They now demand it of a load that changes no row.

## A shard that had none of its gradients, and a slow first step

Such a shard said nothing to the trainer until after the load, and so took it for new. A first step now asks it for a word, which is one empty read for each table.
The tests are in `crates/cache/tests/cache/loads.rs`. Those of the log entry are beside the fence's, in the crates `shard` and `replica`.

## A trainer that is paused in its first step can write over a load

A first step returned before the shard's word had dated it. [That has a file of its own](paused-first-step-writes-over-a-load.md).
