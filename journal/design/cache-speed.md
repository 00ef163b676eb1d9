# Making the host's cache faster, and how far that got

*Superseded by [planned-host](planned-host.md). The design described here was last in `9f143e4`.*

**The problem.** [The first version](host-cache.md) of the host's cache was correct, but slower than version 0.1. A throwaway prototype that keeps no promise
needs 55 ns of CPU for an id where we needed about 600, so the aim was 0.4 times what 0.1 takes. **That aim is missed by far, and so are most of the others.**

## The figures

`python benchmarks/host_cache.py CASE` repeats each line, except `peer` with separate caches. They are medians and ranges of three runs that alternate with
version 0.1 (`7b446d1`), on 32 EPYC cores that ran nothing else. Frames were counted once, on a busy machine.

| Case | | Version 0.1 | Now | The aim | |
|---|---|--:|--:|--:|---|
| `cpu` | Workers' CPU for an id in ns, with separate caches | 539 (519 to 621) | 549 (532 to 556) | 0.4 times | missed |
| | With one shared cache and a barrier, agent included | | 717 (674 to 736) | 0.4 times | missed |
| `calls` | Time in a lone trainer's calls at batch 8,192, in ms a step | 34.6 (33.3 to 35.3) | 6.6 (5.9 to 6.7) | an eighth | missed: a fifth |
| | With two trainers, whose late reads wait for the servers | 45.1 | 29.1 | | |
| `lone` | Thousands of samples a second at batch 128 on two cores | 152 (152 to 167) | 128 (120 to 131) | no slower | missed |
| | Its time in the cache's calls, in ms a step | 0.59 (0.53 to 0.66) | 0.55 (0.54 to 0.61) | | |
| `peer` | 8 workers on 2 hosts over PyTorch RPC, no cap on the links: `clicks`, `standin` | | 1.13, 0.75 | 3, 2 | missed |
| | The same with separate caches | | 1.66, 1.09 | | |
| `frames` | Frames to a server for each host and step: 8 and 16 trainers | | 1.09, 1.54 | 2 | met |
| `tables` | With 100 tables and 2 ids in each | | 1.05, 2.00 | 2 | just met |
| | With 64 ids in each: megabytes, which are [cut up on purpose](full-links.md) | | 34, 101 | 2 | missed |

`longtail` was not measured again, because the runs ran out of time. The `cpu` and `calls` lines were taken with a partition for every 2,048 rows of a shared cache, which
makes the shared line dearer than it now is. Held-out log loss was 0.554 against 0.1's 0.569 in `calls`, 0.544 against 0.561 in `lone`, and 0.527 and 0.530 against the peer's 0.60 to 0.63.
The two versions label `clicks` with different hidden models, so those losses show only that training works, and `lone` times two different generators. `cpu` has no labels.

On a busy Xeon, three alternating pairs gave 471, 373 and 311 ns for an id against 0.1's 552, 405 and 326. The first version had taken 1.2 to 1.3 times as long as 0.1, on an overloaded machine.

## Where the time goes

About half of it is spent waiting for memory, at the prefetch instructions themselves: the processor has no room for more misses. In a small test on the Xeon, a random
entry cost 8 ns, and 6 ns even just after its last visit, and a random row of 260 bytes cost 32 ns. By my count a distinct row touches about 39 cache lines in a step, where the
prototype's touches 17. The rest of the difference is traffic. Without a loss to steer by, budgets stay at their tight start: only 219 of a batch's 7,312 rows are hits, and 0.81 rows move for
an id, against 0.50 in version 0.1 and 0.39 in the prototype. The benchmark's own work is 1% of the figure, and removing duplicates is 2%.

## What was tried

Paired runs on the busy Xeon, unless said. Differences under 10% are within its noise.

| Change | Result | Kept? |
|---|---|---|
| Arrays in mappings of their own | 1,000 tables took 181 MiB of resident memory under a limit of 128. With that, and counting what a table needs besides its rows, 122 | Yes |
| Huge pages for arrays over 2 MiB | 595 and 590 ns against 664 and 694. Zeroing them is 5 to 7% of the CPU while a cache fills | Yes |
| Copying a lookup's rows straight from the cache, and adding up only the gradients that several trainers have | With the next line, `calls` went from 13.8 ms to 7.2. On small pages `cpu` gained nothing | Yes |
| Loops compiled for the usual widths and for AVX-512, and an index of one-line buckets that is probed without branches | 414 and 402 ns against 446 and 442 | Yes |
| Prefetching into L2, further ahead, or every other line | 36 to 39 ns a row in the small test, against 32 | No |
| Starting a prefetch only once the late reads have left | On the EPYC, 233 against 220 thousand samples/s on `clicks` and 148 against 140 on `standin`, with ranges that overlap | Yes |

**Partitions for a joint step.** With a model of 1 ms, a trace showed the host's lock busy for nearly the whole step, so I expected more threads to cure it. On the EPYC, with `peer`'s settings
(`259e713` has the switches `RP`, `RT` and `NODEFER`):

| Rows for each partition | `clicks`, thousand samples/s | Its ns for an id | `standin` | Its ns for an id |
|---|--:|--:|--:|--:|
| 8,192 | 229 (219 to 231) | 504 | 143 (136 to 147) | 871 |
| **4,096** | 243 (233 to 253) | 578 | 145 (141 to 145) | 1,053 |
| 2,048 | 233 (229 to 237) | 736 | 148 (139 to 159) | 1,244 |

They hardly help. A step is a dozen short phases, and each wakes the pool and perhaps moves its rows to other cores.

## Wrong guesses

- **That the copies were the cost.** Removing one of each lookup's rows helped large batches and did nothing at batch 512.
- **That the arithmetic was.** The `int8` encoder fell from 12% of the profile to 4%, and much of that came back as waiting for memory in the same loop.
- **That a lone cache was slow because it keeps every row.** It may be, but it also asks again for 836 of a batch's 1,551 rows in every step, and always hears that they are unchanged.

## Not built

- **A thread that owns each partition,** so that replies, prefetches and steps overlap, and rows stay in one core's cache. That is the likeliest cure for the joint step, and a new design of the host.
- **Stepping and encoding a joint step's cold rows after the next lookup is served.**
- **Letting a shard say that nobody else has written,** which would end a lone cache's needless questions.
- **No entry for a row that passes through.** They are a quarter of the rows here, and by my count it would save a tenth of the lines.
- **Returning from a lone trainer's `update` before its partitions have worked,** and removing duplicates on another thread. The next lookup has to wait for the update anyway.
