# The shards say whether gradients are still held

## The problem

A save or a copy of a model silently lacked gradients that other hosts held: 0.582 where 0.600 was right, after one of two hosts had closed its job undrained.
Three places judged that from the local `Job`: the cut of a save, a wait after an undrained close, and the copy of a small table. Each went wrong once the job was closed, had a `term`, or had a successor.
[The wait](../bugs/torch/save-after-an-undrained-close.md) asked the shards the question that a load asks, "does any job hold any?". That was too wide, so it grew
[five ways to give up](../bugs/torch/wait-for-a-closed-job-held-up-others.md), each of which lost gradients again, and it [still ended other jobs](../bugs/torch/wait-for-a-closed-job-ends-the-next.md).

## The rule

Every save, version, copy and `revert` drains or flushes what it may, and then calls `require_delivered`. The shards name each host that has gradients which they lack, with its job and term.
The process picks out the hosts that it has trained with. If there are any it raises: at once in an open job, where only a drain helps, and at the timeout after a close. It never gives up and goes ahead.

A drain that has returned is already the shards' word, so a job that drains asks nothing. The usual save has one more barrier and one gather fewer.

## The options

Only the last was built. The others were checked by reading against the known cases.

| The question | What fails |
|---|---|
| Does any job hold any? This is the load's, and needs no new call | A peer that has regrouped and waits for the saver holds some, and so does a frozen host of a crashed run. Saves would fail until those are gone, against promise 9 |
| Does a job that has lost a host hold any? The shards know that alone | The frozen host of a crashed run, again |
| Does the last job that this client trained in? | One step of a later job hides a slow peer of the earlier one |
| Does a peer that took this host's last step? | A sound peer may be a step behind, when an exception closes the job |
| **Does a host of any job that this process has left undrained, unless `HostMissing` has named it?** | See the limits |

A slow peer and a frozen one look the same to a shard. What differs is whether the program has been told that it goes on without that host, so the cache remembers whom `HostMissing` last named, until the round goes on.

The answer goes by `Push::held`, the count that every push already carries into the log, and not by the load's window of steps. I first meant to use the window. But it stays open for a peer that has flushed or regrouped,
and opens again for one that has run a step ahead. The count is exact in both cases, and a new primary has it.
So a copy in a job's first steps, before any row has a lease, now passes and is right. The test of the refusal had taken one step, and had to train until something was held.

A wrong guess: I used step 0 for "from a round that has closed". A term that begins at step 0 then took a slow peer's old gradients for a later step's.

The gate also found a copy that nothing had guarded: the rows that a live state dict keeps when its client closes.

## Limits

- A host that a later term leaves out is not waited for, though it may be sound and about to close. Waiting would fail every save of the survivors beside a frozen host.
- A host whose connection has been down for 35 s counts as dead. A load takes it for gone at once, since its generation stops that host. A save has no such guard, and an idle host that dials again is silent until its heartbeat.
- The count is for all of a host's tables. So a copy of a leased table that the job has trained is refused while any table's gradients are held.
- A frozen peer that no `HostMissing` has named fails the process's saves until its writer expires, after two minutes. Its gradients then count in `updates_abandoned`.
- Another process knows nothing of the job, and its checkpoint has what was acknowledged, as promise 8 says.

The tests are in `tests/pytorch/test_held_gradients.py`.

## The attack

A model that had not written it ran these on real servers. Each has a test that failed first. Large rounds, failovers around the question, agents and racing loads of different rows held.

| What broke | The fix |
|---|---|
| Declaring a job of the same name again, as a loop over epochs does, made the process forget the last one's hosts. A save or copy then lacked their gradients | Declaring forgets nothing |
| A host that regrouped and closed, or declared the next term, copied the rows without a sound peer that had yet to come to that term | Earlier terms count until the later one has taken a step, or has one host. Only then is a host that stays behind known to be left out |
| A peer was killed after the job's last step. The save waited 35 s, and returned without its gradients and without a word | The shards go on naming such a host, as dead, and the gate warns. Raising would help nobody, since those gradients are gone |
| An undrained optimizer state dict loaded after another worker had trained the table, however long after the close | Each shard already knows the last write that was not a given job's. The label keeps the sum of those positions, and a load compares it |
| So did one from an earlier job of the same name that had taken as many steps, as each epoch does | The label counts the steps of all such jobs in the process |
| A torchft survivor that copied a weight after `HostMissing` was refused in 37 of 50 runs, since the shards named its own open step | It waits for that step to land after it has left the round |

These stay as limits, since the program has been told. A host that `HostMissing` named, or that the caller's own numbers left out, is not waited for. After an exception, a peer's part of the open step may come after the save.
A new primary cannot name a host that died before it took over. It reports an unknown dead host until that writer expires, and [names it from then on](#a-loss-outlives-its-primary).
An undrained label from another process still passed after exactly as many steps of a job of the same name. [That is fixed now](state-dicts-amid-rounds.md).

The deleted tests pinned the old wait, and two asserted the loss itself. Their replacements are stricter, but none reused a job's name, which hid the first bug. The other two changed tests assert what they did.

## A loss outlives its primary

The list of dead hosts was in the primary's memory. So once all shards had failed over, before or after the writer's expiry, a save lacked that host's gradients and said nothing. A test of one replica without sockets shows both orders.

The rule is that a loss is kept until the caller has been told. The list is now replicated state (`crates/shard/src/writers/seats.rs`): a writer that is closed while it holds gradients leaves its job, term and number behind.
The primary's list is gone. The log needed no new field, since a round already has its job, its term, and its hosts' parts in order. A peer that gives up on its gradients and closes its own writer is now named too, which the old list missed.

| Not built | Why |
|---|---|
| The caller compares `updates_abandoned` before and after | It counts every job's losses, and cannot name a host |
| The primary names the host in the entry that expires it | A new primary has never heard that host |
| The caller acknowledges the warning, and the shard then forgets | Each surviving process has to be told, and the shard does not know them |

A shard forgets a loss when a later round has that seat, as before, or after 1,024 newer ones. A host that comes back after its expiry and only flushes stays on the list, since a plain push names no host. The warning is then needless.

**The attack,** by a model that had not written it, was by reading. The forgetting stays, and the guide now states it: a host whose place another process has taken is one that the job has gone on without, as in a later term.
Its gradients are gone either way. A shard that kept the loss would warn every later run of that job's name, even after a roll-back. That was wrong, and [losses are now kept](../bugs/jobs/replaced-hosts-loss-was-forgotten.md). The changed tests are as strict as before, or stricter.
