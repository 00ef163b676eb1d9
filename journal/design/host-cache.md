# One cache for each host

*Superseded by [planned-host](planned-host.md). The design described here was last in `9f143e4`.*

**The problem.** In version 0.1 the cache did all its work on the trainer's thread, under one lock, and each of a host's trainers had its own.
[At 120 servers](scale.md) the frames cost more than the rows. And eight ranks on one host made eight stale copies of each other's hot rows, where one cache could be exact.
[docs/guide/jobs.md](../../docs/guide/jobs.md) describes what was built. This page says why, and what it measured.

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

[cache-speed](cache-speed.md) has later figures, from a quiet machine.

`python benchmarks/host_cache.py CASE` repeats each line, and `benchmarks/converted_step.py --prefetch 1 --tables N` the last. The commit is `f21af3a`,
and version 0.1 is `7b446d1`. **Other jobs kept the machine's 32 cores at a load of 30 to 50, so no time below is more than a hint.** Where there are two
figures they are two runs, alternating with 0.1's; the others are single runs. The differences from 0.1 include the new cache's, and not only this page's changes.

| Case | | Version 0.1 | Now | The aim | |
|---|---|--:|--:|--:|---|
| `rows` | Rows moved by 64 workers on 8 hosts, over 64 separate caches: `clicks` | | 0.64 | 0.55 | missed |
| | The same on `shop` | | 0.65 | 0.75 | met |
| `frames` | Frames to a server for each host and step: 8 and 16 trainers, one table | | 1.06 and 1.34 | 2 | met |
| `tables` | The same with 100 tables | | 1.12 and 2.10 | 2 | met with 8 |
| `calls` | Time in a lone trainer's calls at batch 8,192, in ms a step | 41, 52 | 19, 12 | an eighth | missed |
| | The same with two trainers that have separate caches | 57, 54 | 46, 39 | | |
| `cpu` | Workers' CPU for an id in ns, with separate caches | 596, 539 | 781, 667 | 0.4 times | missed |
| | The same with one shared cache and a barrier, agent included | | 914, 728 | 0.4 times | missed |
| | Servers' CPU for a row moved in ns, with separate caches | 1,369, 1,309 | 1,408, 1,230 | 0.55 times | missed |
| `lone` | Thousands of samples a second, for one trainer at batch 128 on two cores | 104, 78 | 63, 86 | no slower | missed |
| `peer` | Speed of 8 workers on 2 hosts over PyTorch RPC, with no cap on the links: `clicks`, `standin`, `longtail` | | 0.70, 0.43, 0.59 | 3, 2, 1.5 | missed |
| | A DLRM step over the unmodified model's, with 26 and 400 tables | | 1.58 and 2.87 | 1.15 and 1.3 | missed |

Held-out log loss was no worse in any pair that has one. In `rows` it was 0.4980 against 0.5049 on `clicks`, and 0.5154 against 0.5155 on `shop`, at 16 floats over
600 steps. In `lone` it was 0.544 against 0.561. The first 30 rounds of a shared table are not prefetched, and took three frames a step with 100 tables.

**Sharing buys traffic and exactness, and so far it costs speed where the network is free.** With no model to compute, 8 workers on `clicks` ran at 286,000 samples a second with
separate caches, and at 116,000 and 129,000 with two shared ones. A joint step is a chain: the last hand-over, the optimizer step, the next lookup. At batch 512 only
two partitions work on it while four trainers wait. A partition for every 2,048 rows instead of 8,192 gave 183,000 and 91,000, at 1.5 times the CPU, so it was not kept.
It is the first thing to try again on a quiet machine.

**The lone trainer is slower.** Three more alternating pairs gave 59, 73 and 72 thousand against 86, 110 and 126. In one profile of each, the cache's update took 1,306 samples
against 736, and taking in replies 609 against 115. The extra copy of the rows, which lets a lookup be served before its caller asks, took about 150. A lone cache now keeps
every row that it sees, and my guess is that it therefore misses the processor's caches more.

**Not done.** Duplicates are still removed on the trainer's thread, and a lone trainer's `update` waits for its partitions. Ray was tried by hand, with three actors, and had no test then; `make test-ray` is one now.

## What went wrong

- **A lookup could wait for ever.** It relied on the reads of another trainer's lookup. That trainer died, its reads were cancelled, and no reply came to wake the
  first. The simulator found it in 1 seed of 1,000 (`make sim SIM=--shared-caches`). Every call now moves on the lookups of the tables that it has touched.
- **The same simulator broke the read bound in 2 seeds of 3,000,** in the cache and not in the sharing: a conditional read counted updates in flight as applied.
- **I guessed that a quarter of a step, and at least 10 ms, was long enough to wait for the other ranks.** On a busy machine 16 trainers then sent 4.6 frames a step.
  Waiting for a rank that has not begun its step is nearly free, since the all-reduce waits for it anyway, so that wait may now last 100 ms.
- **Rows that had waited too long were looked up again by each trainer, table by table.** With 100 tables and steps of over 200 ms that made 122 frames a step.
  They are now looked up again together.
- **A push does not say whose updates it holds,** so a trainer's count of updates in doubt is an upper bound. An exact count would need a counter for each row and trainer.
