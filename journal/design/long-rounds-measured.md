# Long rounds and cheaper rows, measured

Long rounds, a vector codec and rounds in columns were built against marks that came from simulation and from throwaway patches. This entry times the real code against release 0.4.0 (`6778d184`).

Each comparison ran on a fresh virtual machine with 32 AMD EPYC cores, with release builds, the old and the new one in turn, three times each. Tables give all three runs, in order.
**These cores have no AVX-512, so the codec's new kernels never ran.** Every run passed its check that each update was applied once. Runs in windows skip the ramp, and claim nothing about the loss.

## Delay: every mark is met

The new build is `6753319e`. Four native hosts train `clicks` at batch 256 on four servers over loopback, with a model that sleeps for 43 ms. The last 200 of 300 steps count.
Four such jobs ran at once, each on eight cores of its own. A *mature* table imitates an old one with `--slack 0.75`. `make bench CASE=delay` runs the same trials, with a relay of its own.

| Figure, in ms | Table | 0.4.0 | In windows | Mark |
|---|---|---|---|---|
| An undisturbed step | Young | 47.6, 47.4, 47.2 | 46.7, 46.6, 46.7 | |
| | Mature | 46.6, 46.3, 46.1 | 46.5, 46.6, 46.8 | |
| A step, with a round trip of 20 ms | Young | 69.6, 69.8, 68.9 | 46.5, 46.7, 46.5 | 47.3: met |
| | Mature | 68.4, 68.2, 67.9 | 46.4, 46.7, 46.4 | 47.3: met |
| The longest wait, with pauses of 100 ms | Young | 104, 100, 103 | 7, 8, 10 | 20: met |
| | Mature | 102, 103, 86 | 8, 8, 9 | 20: met |
| The same when a server is killed | Young | 140, 132, 132 | 9, 7, 8 | 50: met |
| | Mature | 95, 159, 130 | 7, 7, 8 | 50: met |
| The same with pauses of 300 ms, at stride 16 | Young | 286, 298, 293 | 14, 16, 15 | 20: met |
| | Mature | 301, 284, 298 | 16, 13, 11 | 20: met |

The stride is 4 unless said, and all 200 steps were in windows. The faults left no trace, since an undisturbed run's longest wait was 8 to 11 ms at stride 4, and 12 to 17 at stride 16.
For each build, stride and table, all runs gave one digest, whatever the delay or fault. The jobs had about 1,040 hot rows at stride 4 and 1,290 at stride 16. At this commit the slack did not yet reduce them.
The barrier and the all-reduce are not delayed, so the round trip is only that to the servers.

32 hosts on 32 servers at batch 1 had the machine to themselves:

| For a step | 0.4.0 | New, a round in every step | Stride 4 | Mark |
|---|---|---|---|---|
| Its time, ms | 50.3, 50.2, 50.5 | 50.1, 49.9, 50.0 | 46.0, 46.0, 46.0 | 1.15 of the model: met, at 1.07 |
| The hosts' CPU, ms | 112, 113, 117 | 112, 108, 112 | 55, 55, 55 | |
| The servers' CPU, ms | 149, 153, 160 | 154, 147, 152 | 47, 48, 49 | With the hosts', 0.4 of 0.4.0's: met, at 0.38 |
| A host's frames | 64 | 64 | 8 | |

On this machine 0.4.0 already takes only 1.17 of the model's time. The 1.45 from which the mark was set had been measured on six cores.

## The scoreboard is no slower

The new build is `d3d70f11`, with default settings, so no job was in windows. One job ran at a time. The first two lines have 140 steps, and all have seed 11. The other six lines were not run.

| A step, ms | 0.4.0 | New | Share | Bytes a sample |
|---|---|---|--:|---|
| `equal-250` | 36.5, 35.7, 32.6 | 34.7, 33.9, 34.8 | 0.97 | From 840 to 868 |
| `equal-1000` | 33.3, 28.7, 29.5 | 28.8, 28.9, 28.9 | 0.98 | From 840 to 868 |
| `many-tables` | 101.5, 101.9, 101.0 | 99.4, 100.4, 102.9 | 0.99 | From 4,740 to 4,856 |
| `gpu-pace` | 30.1, 30.8, 31.9 | 29.7, 30.2, 30.7 | 0.98 | From 457 to 477 |

A share is a ratio of medians. The ranges overlap, so none is a gain. Each line's held-out loss was the same to seven digits in all six runs. The added bytes fit the full ids that backups now get.
In one more run, all-to-all took 62.0 ms against our 35.3 on `equal-250`, and 34.6 against 28.2 on `equal-1000`. The leads of **1.75 and 1.22 miss their marks** of 2.0 and 1.3.

The trainer's own thread was timed under DDP at batch 16, with almost no model. With free rows it takes 0.5 to 0.7 ms.

| CPU for a step, ms | 0.4.0 | New |
|---|---|---|
| One table | 2.42, 2.53, 2.09 | 2.51, 3.00, 2.56 |
| 26 modules | 7.60, 6.78, 6.04 | 6.38, 6.25, 5.60 |

26 modules cost **2.4 times one table, which misses the mark** of 1.3. Each module still has its own Python calls and autograd node. One table was slower than before in every pair, by 4% to 22%, though the ranges overlap.

## CPU with a round in every step: every mark is missed

Two hosts of eight workers train rows of 64 floats at batch 512, on two servers with eight shards. One job ran at a time, on eight cores, with `d3d70f11`. Figures are microseconds of CPU for a sample, without the model's.

| Job | Hosts: 0.4.0 | New | Share (mark) | Servers: 0.4.0 | New | Share (mark) |
|---|---|---|--:|---|---|--:|
| `clicks` | 8.73, 8.16, 8.05 | 8.49, 8.47, 8.79 | 1.04 (0.80) | 7.98, 7.43, 6.98 | 6.99, 6.89, 7.44 | 0.94 (0.80) |
| `standin` | 15.5, 14.6, 13.0 | 14.7, 15.8, 15.3 | 1.05 (0.70) | 18.6, 17.1, 15.8 | 15.9, 17.1, 16.2 | 0.95 (0.82) |
| `clicks`, mature | 7.83, 7.94, 7.50 | 7.38, 7.84, 7.48 | 0.96 (0.87) | 4.42, 4.23, 4.11 | 3.75, 4.00, 3.82 | 0.90 (0.84) |
| `standin`, mature | 12.1, 13.3, 12.9 | 12.7, 13.8, 13.2 | 1.03 (0.86) | 8.50, 8.85, 8.27 | 8.03, 8.49, 8.12 | 0.96 (0.80) |
| `longtail` | 94, 128, 120 | 128, 117, 138 | 1.07 (0.70) | 148, 180, 159 | 151, 161, 177 | 1.01 (0.83) |
| `longtail`, mature | 79, 71, 83 | 90, 87, 86 | **1.10** (0.82) | 56.5, 56.5, 57.5 | 54.8, 56.2, 57.1 | 0.99 (0.75) |

**The last line's hosts got slower,** beyond the range of the old runs. The cause was not traced.

The digests equal 0.4.0's. Bytes rose by 2% to 5%, within the 8% that is allowed.
The hosts' marks rested on giving no cache entry to a row that is used once, which has not been built. The servers' marks counted on the codec's kernels, which these cores cannot run. [An entry of its own](rows-in-vectors.md) times those where they do.

A first try, with `92fed0be`, ran these jobs beside three others, as the next section explains. It is too noisy to compare anything, and was repeated for that reason:

| Job | Hosts: 0.4.0 | New | Servers: 0.4.0 | New |
|---|---|---|---|---|
| `clicks` | 9.1, 15.3, 15.0 | 16.7, 12.4, 12.5 | 8.2, 13.2, 12.8 | 14.1, 10.2, 10.4 |
| `standin` | 25, 18, 26 | 29, 22, 23 | 29, 22, 30 | 32, 25, 26 |
| `clicks`, mature | 14.7, 10.0, 9.5 | 13.9, 11.5, 10.4 | 7.7, 5.3, 5.1 | 7.2, 5.8, 5.3 |
| `standin`, mature | 25, 18, 16 | 19, 22, 17 | 16, 12, 11 | 13, 14, 11 |
| `longtail` | 156, 166, 113 | 151, 201, 215 | 209, 249, 147 | 196, 248, 260 |
| `longtail`, mature | 102, 80, 104 | 119, 150, 164 | 61, 58, 76 | 80, 98, 109 |

## CPU and bytes in windows: the marks are missed

The new build is `92fed0be`, whose threshold for hot rows heeds the slack.
**These times are rough.** To save time, four jobs ran at once on eight cores each. That was a mistake: they slowed each other by up to 90%, and the new build's jobs overlapped for longer. Bytes, hot rows and digests do not suffer from that.

| Job | What it is |
|---|---|
| `long-120` | The two hosts on 120 servers and 480 shards, for 200 steps of `clicks`. Only its hosts are like a large job's |
| `long-fan-in` | 64 hosts at batch 20 on two servers, for 200 steps of `standin`. Only its servers are like a large job's |
| `longtail`, mature | The two hosts with 200 ids a sample and 4 million filled rows, for 200 steps |
| 64 hosts, mature | One worker each at batch 512, on four servers with 16 shards, for 100 steps of `clicks` |

| Job | For a sample | 0.4.0 | Stride 4 | Share | Mark |
|---|---|---|---|--:|--:|
| `long-120`: 9,784 hot rows | Hosts, µs | 26, 32, 31 | 50, 42, 47 | **1.5** | 0.5 |
| | Servers, µs | 183, 237, 238 | 261, 199, 239 | 1.0 | |
| | Bytes | 777, 803, 806 | 1,237, 1,205, 1,225 | **1.5** | 1.08 |
| `long-fan-in`: 2,884 hot rows | Hosts, µs | 102, 129, 158 | 324, 239, 256 | 2.0 | |
| | Servers, µs | 65, 80, 97 | 94, 68, 72 | **0.9** | 0.5 |
| | Bytes | 1,745, 1,768, 1,762 | 54,002, 53,332, 53,214 | **30** | 1.08 |
| `longtail`, mature: never in windows | Hosts, µs | 94, 104, 104 | 207, 163, 163 | **1.6** | 0.6 |
| | Servers, µs | 49, 53, 52 | 59, 47, 47 | **0.9** | 0.6 |
| | Bytes | 2,148, 2,151, 2,150 | 2,149, 2,146, 2,146 | 1.0 | 1.08 |
| 64 hosts, mature: 485 hot rows | Hosts, µs | 28, 20, 18 | 17, 19, 18 | 0.9 | |
| | Servers, µs | 15, 11, 11 | 8.0, 8.9, 8.0 | 0.7 | |
| | Bytes | 348, 348, 349 | 645, 652, 645 | **1.85** | 1.3 |

The all-reduce's own bytes were 304 on `long-120`, 36,000 on `long-fan-in` and 237 on 64 hosts. With a round in every step, the new build sent as many bytes as 0.4.0 on the last two, and gave the same digests.
Its hosts and servers then took 135, 163, 181 and 84, 100, 108 µs on `long-fan-in`, and 28, 19, 18 and 15, 11, 10 on 64 hosts.

With a cache of 8 GiB, mature `longtail` does enter windows. It then ran alone with `d3d70f11`, for 40 steps in place of the mark's 200, and had 1,687 hot rows:

| For a sample | 0.4.0 | Stride 4 | Share | Mark |
|---|---|---|--:|--:|
| Hosts, µs | 85, 75, 74 | 80, 83, 86 | **1.09** | 0.6 |
| Servers, µs | 44, 45, 45 | 37, 36, 50 | **0.83** | 0.6 |
| Bytes | 2,777, 2,778, 2,771 | 2,640, 2,645, 2,660 | 0.95 | 1.08 |

One pair of 60 steps, both with the new build, gave 80 and 32 µs in windows, against 87 and 38 outside them.

One more run each of four jobs was profiled, with `92fed0be`, warm-up included. These are the hosts' microseconds for a sample, by thread and function. The last column has the trainers' other work, the benchmark's checks and the model.

| Job | Steps | Hot rows | Caches | Trainers' hot rows | All-reduce | Trainers in the kernel | In libc | The rest (of it, the model) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `long-120` | 80 | 15,407 | 25.4 | 5.9 | 5.6 | 9.6 | 4.8 | 12.1 (4.0) |
| `long-fan-in` | 200 | 2,884 | 95 | 22 | 32 | 72 | 17 | 53 (3.6) |
| `clicks`, mature | 200 | 84 | 9.6 | 0.2 | 0.1 | 1.4 | 1.0 | 5.4 (4.2) |
| `longtail`, mature | 60 | None | 114 | 0 | 0.1 | 17 | 11 | 103 (42) |

The profile has no stacks, so it cannot say how much of the kernel's time is the all-reduce's.

### What stands in the way

- **Every trainer pays for every hot row in every step, whatever its batch.** `long-fan-in` has 2,884 hot rows for 1,280 samples a step. Such a job must stay out of windows. On 64 hosts, the all-reduce is four fifths of the added bytes. Hosts with eight workers would spread it over more samples, which was not run.
- **Hot rows are not the whole miss.** The caches alone take 25 µs on `long-120`, in a run in which the hosts took 58 in all. The mark for a whole host is about 16. Every row still gets an entry.
- **`longtail` stays out of windows with the default cache of 1 GiB,** as its digest shows, which equals 0.4.0's. With 8 GiB it enters. The test for room takes a host's trainers to have no rows in common.
  While it stays out, `--no-ramp` votes in every step, and counts the rows of two windows each time. That is the likely cause of the added 60 µs. With the ramp, a vote comes once in 128 steps.

The mark for DeepFM under DDP in windows was not measured.
