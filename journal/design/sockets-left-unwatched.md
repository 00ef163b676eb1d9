# Sockets that nobody watched, and the last cycles of `many-tables`

**The problem.** `many-tables` was at 1.16 to 1.36 times all-to-all, against an aim of 2, and the `equal` lines lacked 1.5 and 3.4 ms.
[We had blamed CPU](following-the-bottleneck.md) for the first. But 450 ms on six cores is 75 ms, and the step took over 100. **These changes do not close any of the three gaps.**

## A server did not listen while a shard computed

Tokio has one idle thread poll the sockets. If that thread finds a single task, it runs it and wakes nobody. A replica's turn is such a task, and on this job a long one.
Meanwhile other shards' parts and acknowledgements can lie unread, beside sleeping threads. No profile of CPU shows that. We found it by reading Tokio's scheduler.

Now a replica wakes another thread before its turn, if one of its last eight took 200 µs. Tokio's own `enable_eager_driver_handoff` needs an unstable flag, and would also wake for tiny turns.
`block_in_place` would start threads beyond `--threads`. Neither was tried.

One build ran with the rule on and off in turn, on a 32-core virtual machine that did nothing else: 4 hosts of 2 ranks, at 1 Gbit/s. The loss was the same in all runs of a job, to the seven digits printed.

| A step, ms | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| `many-tables`, off | 102.7 | 210.4† | 104.8 |
| On, before and after that run | 121.1‡, 98.4 | 192.9†, 182.1† | 96.8, 97.2 |
| `equal-1000` over 300 steps, off | 26.1 | 25.0 | 33.1 |
| On | 25.9 | 26.2 | 31.8 |
| On for every turn, with timers in the trainer | 61.7† | 24.1 | 29.6 |
| Free rows | 23.7 | 22.6 | 24.4 |

† The machine waited long for its CPUs in these rounds, probably during these runs. ‡ The machine's first run, in which a server spent 190 ms in the kernel and not 45, as on untouched memory.

So `many-tables` gains 4% to 8% in calm runs, and its wait for rows falls from 38 ms to 27 to 33. `equal-1000` shows no gain, and its servers took 0.2 to 0.9 ms more CPU, of about 19.

## Cycles

These are `perf` samples of 2 hosts on 8 cores of a machine with a load of 120 to 240, **one run each**. They are given for each 100 samples of the model's matrix kernel, which cancels some of the load.
The same server code gave 445 in one run and 499 in the next, so only large changes in single functions count. All builds gave the same loss.

| Change | What was counted | Before | After |
|---|---|--:|--:|
| A pool hands out free buffers with their neighbours, and not from a stack | Taking a buffer, `equal-1000`; `many-tables` | 8.0; 18.6 | 3.2; 10.9 |
| A read or a round first asks for all its tables' directories and lists of chunks | Finding the buckets, `many-tables`, without the asking itself | 35 | 23 |
| Together: loops for width 8, a probe and a pooling without a call for each item, blocks sorted by runs, and no prefetch of empty slices | The lanes; the servers' own code | 363; 508 | 358; 445 to 499. **Not shown** |
| All of these | The lanes on `equal-1000`; on `many-tables`, twice | 85; 363 | 74; 348 and 312 |

## Wrong guesses

| | |
|---|---|
| Taking a buffer is slow because it prefetches an unwritten row's empty copy, which lies on no page | Leaving that out changed nothing: 17 before, 19 after. The scattered buffers were the cause |
| Calls that were not inlined cost a server 6% | The samples moved to the loads that those calls had waited for |
| Huge pages for the allocator would help the rings of short names | Naming ids went from 8.0 to 7.2 |
| An output that is not aligned to a cache line slows the model | Gathering took 0.43 ms against 0.41, and the model no longer |

## What is left

On `many-tables` the servers have 45% of all samples and the lanes 28%. No function has more than 8%, and most of the hottest instructions are prefetches or the first load of a line.
A fifth of a server is in the kernel, much of it faulting in small pages, since each table's first 4 MiB on a shard lie on those. Small tables could share huge pages. That changes how memory is counted and given back, and was not built.

A rank's step on `equal-1000`, in median µs of the calmest run above:

| Between two all-reduces | | During the all-reduce | |
|---|--:|---|--:|
| The loader: checking, packing and announcing | about 300 | Summing by row | 305 |
| The round trip for the rows | 253 | The round trip of the push | 375 |
| Gathering them | 537 | Python around that | 447 |
| Python around those two, and DDP's hook | 439 | | |
| `step()`, of which the verdict's round trip is 156 | 500 | | |

The left column is 2 ms, and the step was 2.1 and 3.6 ms longer than with free rows in the two calm rounds. No one item would give the 1.5 ms that we lack.
Fetching and gathering during the all-reduce would give about 1, and is still left out [for the same reason](what-the-trainer-still-pays.md#what-failed-or-was-not-built).

## A host that came back late from a cut

The audit (`chaos`, seed 41032) saw a job stall for 5.4 s after a cut of 9 s had healed. Any reply ended a connection's wait for one, even if a later request was still in the kernel.
No keepalive runs then, and a large request is not soon repeated, so TCP's backed-off timer decided.

Now a silent connection asks the kernel. With unacknowledged bytes, the server owes a reply again. With a backlog, the host only probes whether the server can be reached, since a busy one may rightly read nothing for long.
`tests/client/test_silent_server.py` has both cases, and both failed before.
