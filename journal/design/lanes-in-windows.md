# A host's CPU in windows

## The problem

A host should spend half of 0.4.0's CPU on a sample at the user's shape in windows, 0.6 on mature `longtail`, and 0.70 to 0.87 with a round in every step. [It spent](long-rounds-measured.md) 1.5, 1.09 and 0.96 to 1.10.

## Where it goes

`perf` sampled a release build of `9a705228` on crowded Intel cores, with two hosts of eight workers. `clicks` had 480 shards on 30 servers, and `longtail` 8 shards. Both were at stride 4.
These are shares of the cache's threads, whose warm-up and final reading count too. There are no hardware counters on that machine.

| Stage | `clicks` | `longtail` |
|---|--:|--:|
| Joining packs, which searches the index | 5% | 9% |
| Planning | 3% | 6% |
| Finding rows for lookups, and copying them out | 10% | 13% |
| The codec's kernels, first values and sums | 9% | 15% |
| Short names of ids | 2% | 4% |
| Searching for hot rows | 2% | |
| The allocator and `memmove` | 15% | 3% |
| The kernel | 11% | 8% |
| All else, in which no function has 6% | 43% | 42% |

At that commit the trainers' 16,384 hot rows and their all-reduce took more than the caches did. The lower cap on hot rows has since removed most of that.

The cache's cost is diffuse. A row that is used once has its entry visited in 16 passes, of which most take 1% to 3%. Joining takes about 85 ns for a trainer's row, where a duplicate's removal alone needs 11. Copying out takes about 60, against the 45 that a row costs which another core will read.
The busiest instructions in those loops are prefetches and loads, so they seem to wait for memory and not for arithmetic.

## What was tried

`377513ba` has five changes behind switches. Each ran three times on eight cores of a fresh AMD machine, beside three other runs. These are the hosts' µs for a sample, and all runs of a job had one digest.

| Switched off | `clicks`, 480 shards | `longtail` | `standin`, no windows |
|---|---|---|---|
| Nothing | 16.3, 15.6, 16.3 | 104, 101, 108 | 18.1, 18.2, 19.0 |
| Prefetching to the second-level cache, which can await more lines | 15.8, 15.2, 16.2 | 103, 108, 93 | 17.8, 19.1, 17.3 |
| A step's new entries lie side by side | 16.3, 15.3, 15.6 | 99, 105, 93 | 17.7, 18.3, 17.1 |
| Streaming stores to the arenas | 16.1, 14.3, 16.4 | 110, 106, 114 | 17.9, 19.7, 19.0 |
| Those three | 16.2, 14.9, 15.9 | 100, 107, 119 | 18.2, 19.7, 19.9 |
| One shard's lists serve the next | 16.4, 15.6, 16.0 | 116, 117, 110 | 19.4, 18.4, 17.6 |
| All trainers' rows of a shard are written in one loop | 16.3, 15.9, 16.2 | 101, 102, 102 | 17.9, 18.0, 17.2 |
| All five | 17.0, 16.2, 16.6 | 118, 104, 112 | 18.1, 19.7, 19.3 |

**No change by itself stands out from the noise,** since neighbouring runs slowed each other. The last two together gave 0.92 to 0.96 on 480 shards and nothing clear elsewhere, and they stay. The first three were dropped.
I had expected neighbouring entries to give most of what dense arrays would. They changed no pass's share of the profile. Prefetching to the second level only moved the wait into the copy. Streaming stores made the model slower in most runs, as it then reads its rows from memory.

Three more changes had no switch, so only single profiles on 480 shards speak for them. Hot rows are searched for with prefetching, and tags are compared in vectors: that search's 2% no longer shows.
A shard's joints are found without reading them, which halves 1%. And lanes no longer share the cache lines of a pack's states. Together with the one loop, that makes writing rows out about a tenth cheaper, measured against the codec's unchanged time.

Huge pages and larger thresholds for glibc's allocator, set from outside, gave 0.93 in one pair. They are not built, since a lone trainer's allocator is its program's.

## What was not built

**Rows that are used once still get entries.** The throwaway patch gained 15% to 21% with one table and a round in every step, and changed the bits. In windows a row's gradient has to outlive its step, and its answer arrives four to eight steps early, so both copies of its floats stay.
By the profile, all passes over entries take a fifth to two fifths of the cache's threads. Saving half of that would not reach the marks either. It needs a second form of every pass, and the quality gate.

## Against 0.4.0: every mark is missed

`python benchmarks samples` ran on a fresh machine of 32 AMD cores without AVX-512, with `6778d184` and the new build in turn, one job at a time. The new build has the lower cap on hot rows, the servers' changes and a codec for AVX2, so its gains are not the lane's alone.
Runs in windows skip the ramp. `long-120` has 64 steps and mature `longtail` in windows 32, in place of the marks' 200. Figures are the hosts' µs for a sample, and a share is a ratio of medians.

| Job | 0.4.0 | New | Share | Mark | Bytes |
|---|---|---|--:|--:|--:|
| `long-120`, stride 4 | 21.6, 21.8, 20.0 | 19.4, 20.7, 21.2 | **0.96** | 0.5 | 0.73 |
| Mature `longtail`, stride 4 | 90, 92, 85 | 86, 86, 86 | **0.96** | 0.6 | 0.93 |
| Mature `longtail` | 86, 96, 72 | 79, 84, 89 | **0.98** | 0.82 | 1.03 |
| `clicks` | 9.9, 9.3, 8.6 | 8.4, 9.1, 9.2 | **0.98** | 0.80 | 1.06 |
| `standin`, from another script in the same runs | 16.9, 16.3, 17.0 | 13.6, 12.3, 16.1 | **0.80** | 0.70 | |

All ranges but the last overlap, so the first four show no gain. Windows no longer cost a host half as much again. The earlier 1.10 on mature `longtail` did not recur, and was not traced. The last three jobs have 0.4.0's digests.

With no model, two hosts of eight workers and four lanes shared that machine with two servers. These are thousands of samples a second for one host, at stride 4 and `--slack 0.75` on a new table.

| Ids | 0.4.0 | New | What eight cores would carry, computed from the CPU |
|--:|---|---|--:|
| 26 | 353, 374, 348 | 401, 384, 364 | 850 |
| 200 | 8, 22, 20 | 17, 21, 20 | 63 |

At 200 ids the servers spent more than the hosts, and may have been the bound. The 47,000 that a large job needs of a host were not shown.

## The number of threads

A lone trainer has four lanes whatever its host. On crowded cores eight took only 2% to 4% more CPU, so `2edc995f` gave it one for every four shards, up to a quarter of the cores. The quiet machine then refuted that, and it was reverted.

| One trainer a host, with no model | Thousands of samples a second: 4 lanes | 8 lanes | µs for a sample: 4 | 8 |
|---|---|---|---|---|
| 26 ids at batch 512 | 140, 131, 100 | 123, 124, 90 | 12.9, 11.8, 14.4 | 15.3, 14.9, 18.7 |
| 200 ids at batch 2,048 | 16, 25, 23 | 25, 25, 23 | 115, 120, 135 | 122, 117, 134 |

So the number has to follow the rows, and not the cores alone. That is not built: shards are dealt to lanes before any batch is known, and cannot move between them.
