# How a host dates its updates, and takes a generation

[Watermarks](watermarks.md) and [generations](generations.md) have the rules and their models. This is the hosts' half.

## The problem

A host guessed. Its pushes carried seven fields about fences and expiry, of which six could change between retries. It took a
timer that was 2 s late for a pause, and news of under a second for a date. `Pushes` had 31 fields, and five were mailboxes that
its owner had to remember to empty. Each known issue was a moment that no guess covered: a blocked call, a repeated one, a wait
for another trainer, a pause just after the first update.

## Dates

The group sees calls, and only a partition knows its shard's position. So the group sends an order at a step's first call, and
each partition notes its position then. Orders and replies share one queue, so no pause can put a later reply ahead of the order.

| Option | Outcome |
|---|---|
| Date a step when the cache takes it | In the model, 4 of 300 runs lost a row within the limits, and 71 left a loss untold beyond them |
| Keep a history of positions by time | The watermark would still pass a blocked call, since the partition has not heard of it |
| An order for each call | Eight trainers wake each partition eight times in a step |
| **One order between two steps, which later calls share** | One wake. The date is early by a step at most, which is safe |

All of a host's tables share one watermark on each shard. One for each would put 800 numbers in every request of a large model.
The price is that a table waits for the longest lease of the others.

**A wrong guess.** The first version called an update overtaken if the cut had passed its date, and it was over `ttl / 16` old when
acknowledged. But a first update's date can be very early, so one that then waited a minute for a slow host would have ended a
healthy job. Heartbeats from the opening of a table were written to cure that, and made every reader pay. Now the age counts when
the host *first heard* of the cut. It hears at once, and from then on its watermark holds the cut still.

A writer used to be replaced after 20 idle seconds, in case the shard had forgotten it. That would now drop the watermark: the
model lost a row in 2 of 300 runs. The writer stays, and after 45 s without a word the next push waits for a heartbeat's answer.

## Generations

- **Each trainer of a shared cache has its own, and the host steps under the lowest.** With one number for the cache, one rank's
  `reopen()` would let the others' old gradients in.
- **A load ends by forgetting its number,** except as a lower bound. If it kept it, free-running hosts that load in turn would
  shut each other out.
- **A host that has not trained a table proposes the highest number that it has heard,** the same to all shards. The first plan had
  each shard fill in its own latest. A load between two shards' rounds would then be overwritten on the slower one.
- **A host that has never heard a generation waits.** Going by 0 is as safe, but would lose a first update that meets a failover
  on any table that was ever loaded. Four tests that updated a paused server without having read from it now read first.

The simulator found three faults in the first version. A step asked for ever about a table that had been dropped. A late host with
an empty first step proposed 0 without asking. And a host that left its job while one shard was down pushed to that shard under the
number from before the agreement, so now the group passes an adopted number on to all partitions.

Four synchronous jobs, on all three wires, with shared caches, decay, admission and a table that one host joins late, have the same
digests as at `ab2880d4`.
