# Rounds and the planned host, measured

We set aims for [the planned host](planned-host.md) from a prototype, before building it, and have measured it twice. The first time, it missed every aim of speed but one. The second time came after
[arenas](arenas.md) and [a faster codec](faster-codec.md), among other changes. **Four aims are now met, and the rest are still missed.** Those met are the servers' CPU in large pushes, the lead on equal hardware at 250 Mbit/s,
the lead over the RPC peer on `clicks`, and a converted model's step. A host of four workers is 1.2 to 1.4 times as fast as in the old design. Eight hosts on slow links are slower on three workloads of four, and small batches cost more CPU.

The old design is `9f143e4`, with the timer of `c95d51b` added. Old and new ran in turn, three times each, on a 32-core virtual machine that ran nothing else. Every run passed its check that each update was applied once.
[Performance](../../docs/reference/performance.md) has the commands, the absolute figures and their ranges. In `benchmarks/results`, the runs are in `arenas_*.csv` and at the end of `rounds_scoreboard.csv`.

## One host, at `efe876e`

New over old, as the ratio of the medians of `make bench CASE=host`. The five cases are `standin` and `clicks` at batch 512, the same at 2,048, and `longtail`.
The old runs' range is up to a third wide. The old and new ranges overlap only for the host's CPU in the third case.

| | Aim | First time, `571b59e` | Now | |
|---|--:|--:|--:|---|
| The wait between two steps, in the five cases | 0.2 | 0.68, 0.83, 0.83, 0.88, 0.79 | 0.49, 0.65, 0.60, 0.68, 0.44 | missed |
| The host's CPU for an id | 0.55 | 0.80, 0.90, 1.02, 0.85, 0.93 | 0.79, 0.88, 0.85, 0.76, 0.80 | missed |
| A lone worker's CPU for an id | 0.6 | 1.42 | 1.24 | missed, and worse than the old design |
| Servers' CPU for a row, in pushes of 70 rows | 0.7 | 0.84 | 0.74 | missed |
| The same in pushes of 860 | 0.8 | 0.82 | 0.63 | met |

The prototype's wait was about a tenth of the old one. The first case now waits 5.4 ms, where [arenas](arenas.md) found 2.3 to 3.0 in shorter runs on 8 cores of another machine. It is the machine and not the run: that very command gave 5.0 ms here. This one has an AMD EPYC, and the other
an Intel Xeon. Floats that pass between cores may cost more here, but we have no timestamps from this machine yet.

The jobs that push have several hosts of one worker. With 4 hosts at batch 512, the wait fell to 0.33 of the old one, but the hosts' CPU rose to 1.19 times. With 64 at batch 32, the wait is 0.94 and the CPU 2.14 times, up from 1.83 the first time.
That and the lone worker suggest a fixed cost for each step and shard. It was not profiled here.

## Native workers on capped links, at `9106b23`

The aims were 1.1 times the old speed, and 85% of a link in use. **Both are missed on all four workloads.**

| Workload | Steps | Speed over old: first time | Now, and in each turn | Links used: old, new | Bytes over old | Rows peeked: first time, now |
|---|--:|--:|--:|--:|--:|--:|
| `clicks` | 260 | 0.97, 0.75 | 1.09 (1.05, 1.14, 1.06) | 67%, 78% | 1.07 | 35% or 71%, 20% |
| `shop` | 220 | 0.65, 0.55 | 0.88 (0.85, 0.87, 0.95) | 79%, 80% | 1.17 | 81%, 23% |
| `standin` | 90 | 0.73 | 0.93 (0.94, 0.90, 0.94) | 66%, 69% | 1.10 | 79%, 18% |
| `longtail` | 10 | 0.79 | 0.90 (1.04, 0.90, 0.94) | 56%, 61% | 1.17 | 89%, 19% |

The new design now uses its links at least as well as the old one, with about two thirds of the workers' CPU. What keeps it behind is that it moves more bytes. On `shop` it pulls 1.27 times as many rows.
Its loss is the same in every run: -0.045%, +0.004% and +0.006% over synchronous training on the first three workloads. The old design's was -0.14% to -0.21%, +0.02% to +0.03%, and +0.01% to +0.02%.
The first time, the runs were about half as long again.

## No cap on the links, at `efe876e`

The aim was 1.5 times the speed of the 8-bit RPC peer. The job has 8 workers on 2 hosts, and 4 servers.

| Workload | With `compact`, and in each turn | With `int8` | |
|---|--:|--:|---|
| `clicks` | 1.74 (1.72, 1.95, 1.57) | 1.97 | met |
| `standin` | 1.08 (1.01, 1.12, 1.10) | 1.26 | missed |

## The scoreboard, at `9106b23`

Three runs of 140 steps, where the aims were set for 400. With 16 ranks the rivals ran twice. Each figure is the median of ratios within a turn. The old design was not run again,
so the two earlier columns come from another machine of the same kind, where each rival ran once.

| Speed | Aim | Old | First time, `608c77b` | Now | |
|---|--:|--:|--:|--:|---|
| Over free rows, with slow servers | 0.82 | 0.55 | 0.56 | 0.70 | missed |
| Over free rows, with no cap | 0.9 | 0.74 | 0.69 | 0.77 | missed |
| Over all-to-all at 250 Mbit/s, 1 Gbit/s, and no cap | 2.4, 1.4, 1.3 | 1.82, 1.35, 1.01 | 1.63, 1.23, 0.94 | 2.12, 1.22, 1.11 | missed |
| On equal hardware at 250 Mbit/s | 1.6 | 1.58 | 1.50 | 1.72 | met |
| On equal hardware at 1 Gbit/s | 1.15 | 0.98 | 0.96 | 1.06 | missed |
| `slack=0` over 32-bit all-to-all | none | | 0.81 | 0.71 | |

At 1 Gbit/s embank's step fell from 53 to 44 ms, and the ratio did not rise. The first time, all-to-all ran there only in two hops, and took 65 ms. It now takes 60 in two hops and 55 in one, so the earlier ratios of that line probably flattered us.
With `slack=0` embank's step is as before, and the rival's single earlier run was slower than either of these.

A step takes about as long at 250 Mbit/s as with no cap, with 17 of 32 cores busy. So the 10 ms or so over free rows, which were 20 the first time, are no lack of bandwidth.
All twelve runs of 16 ranks ended with a loss of 0.526937, whatever the links. The old design's twelve lay between 0.525881 and 0.528046, and the synchronous loss is 0.526953.

## A converted DLRM, at `efe876e`

The aim was to be no slower than the old design, and it is **met** in all four cases. They ran side by side, on 8 cores each. With 400 tables the original model's own step varied from 127 to 173 ms, and was slower beside the new design,
so the converted model's time says more than its ratio to the original's.

| Tables, prefetch | Old, ms | New, ms | Over the original model: old, new |
|---|--:|--:|--:|
| 26, none | 57.9 (55.3 to 60.3) | 55.9 (55.2 to 56.4) | 1.16, 1.06 |
| 26, two steps | 57.9 (52.5 to 60.8) | 55.7 (53.7 to 56.2) | 1.12, 1.01 |
| 400, none | 183 (179 to 189) | 167 (164 to 167) | 1.34, 1.10 |
| 400, two steps | 169 (161 to 180) | 152 (151 to 156) | 1.21, 0.99 |

## The first time

Those runs are in `rounds_*.csv`. The code changed while it was measured, and the machine's host was busy for some of them. The native workers were of `cb9a774`, with a `slack` of 0.05 (`standin`, and the first figure of `clicks`),
and of `2dfc214`, with 0.025. Halving the [slack](leases.md) doubled the share of rows peeked on `clicks`, and cost about a quarter of the speed. Most rows were peeked, so they crossed the link while the workers waited.
At `2dfc214` a converted model of 26 tables was level with the old design, and one of 400 took 1.2 to 1.5 times the original's step. What the design had gained by then was its repeatable loss,
and a third less CPU for a job of 8 hosts.

## Not measured

The scoreboard with DLRM or with bags, other seeds, and runs long enough for most rows to earn leases. The synchronous loss of `longtail` at 10 steps, whose run gave no result within the 75 s that we allowed it.
