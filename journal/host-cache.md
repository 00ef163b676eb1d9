# One cache for each host

**The problem.** In version 0.1 the cache did all its work on the trainer's thread, under one lock, and each of a host's trainers had its own.
[At 120 servers](scale.md) the frames cost more than the rows. And eight ranks on one host made eight stale copies of each other's hot rows, where one cache could be exact.
[docs/shared-cache.md](../docs/shared-cache.md) describes what was built. This page says why, and what it measured.

## The choices

Only the last option of each table was built. The others were rejected by reasoning, not by measurement.

**Where the cache lives.**

| Option | Verdict |
|---|---|
| In shared memory, with every trainer running the cache's code under shared locks | No copy and no extra process. But a trainer that is killed or paused inside a lock stops the host, and one that scribbles corrupts it |
| In the first rank's process | That rank's death, pause or exit becomes everybody's |
| **In an agent, with a thread and a block of shared memory for each connection** | One more copy each way, and a round trip on a socket for each call. A trainer can stall only its own thread |

**How partitions use threads.**

| Option | Verdict |
|---|---|
| A thread and a mailbox for each partition, as first designed | An update that is all or none needs a two-phase exchange among them. A server's shards lie in different partitions, so one frame for each server needs a third party to gather them. Every small call wakes a thread, and the simulator could not run it |
| **One state machine that spreads each large call over a pool, and joins it again** | Room is checked in all partitions and then taken in all, with nothing in between. Requests are collected once. Small calls wake nobody, and the simulator runs the same code. The price is that two calls never overlap, and that a lone trainer's `update` returns only when it has been applied |

**What numbers a step.** A count of `step()` calls goes wrong for ever once a rank skips one. A count of backward passes goes wrong when ranks
accumulate different numbers of them, or one runs out of data. Either way a lookup then waits for a rank that is waiting for it in an all-reduce, in every later step.
The process group already counts its collectives, and that count is the same on all ranks whatever they skip. It also says whether the ranks wait for each other at all.
So it is the number. The host waits only for trainers that have looked something up since they took the same last step, so a wrong number costs one wait.
The count comes from a private method of PyTorch, `_get_sequence_number_for_group`. It is tested here with Gloo, and not with NCCL.

**The write bound.** A rank's `update` must return before the joint batch is known. Giving the cache a bound of S - 1 and keeping one step outside it would let an
update to a dead shard block lookups from live ones. Instead each update is checked for room when it is handed over, and the sum is then applied without asking again.

**Lookups.** Waiting for all ranks' lookups would make every module's call a barrier. Instead the first rank to ask has the whole prefetched batch looked up, and with it the
other tables that were prefetched together. Those rows may wait 200 ms for their trainer, and the caches ask that much sooner to keep `max_read_delay`.

## What it measured

`benchmarks/host_cache.py` repeats the measurements.

## What went wrong

- **A lookup could wait for ever.** It relied on the reads of another trainer's lookup. That trainer died, its reads were cancelled, and no reply came to wake the
  first. The simulator found it in 1 seed of 1,000 (`make sim SIM=--shared-caches`). Every call now moves on the lookups of the tables that it has touched.
- **The same simulator broke the read bound in 2 seeds of 3,000,** in the cache and not in the sharing: a conditional read counted updates in flight as applied.
- **I guessed that a quarter of a step, and at least 10 ms, was long enough to wait for the other ranks.** On a busy machine 16 trainers then sent 4.6 frames a step.
  Waiting for a rank that has not begun its step is nearly free, since the all-reduce waits for it anyway, so that wait may now last 100 ms.
- **Rows that had waited too long were looked up again by each trainer, table by table.** With 100 tables and steps of over 200 ms that made 122 frames a step.
  They are now looked up again together.
- **A push does not say whose updates it holds,** so a trainer's count of updates in doubt is an upper bound. An exact count would need a counter for each row and trainer.
