# Rounds and the planned host, measured

We set aims for [the planned host](planned-host.md) from a prototype, before building it. **Every aim of speed that was measured is missed,** except that a converted model of 26 tables is no slower.
What the new design gained is its loss, which is within 0.01% of synchronous training's and the same in every run, and a third less CPU for the whole of a job of 8 hosts on `clicks` and `standin` (at `cb9a774`).

The old design is `9f143e4`, with the timer of `8b464e4` added. Old and new ran in turn on a quiet 32-core virtual machine. [Performance](../docs/performance.md) has the commands and
the absolute figures, and `benchmarks/results/rounds_*.csv` every run that finished. The code changed while it was measured, so each table names its commit.

## One host, at `571b59e`

New over old, as medians of three runs of `make bench CASE=host`. The old runs' range is up to 30% wide, and wider for the servers, so ratios above 0.85 show no gain.
`608c77b` later changed the cache's loops. A repeat of the first case at `889795e` met a very busy machine, and is left out of the results: its waits were 10 to 14 ms, against 23 to 40 for the old design.

| | Aim | Measured | |
|---|--:|--:|---|
| The wait between two steps, in the five cases | 0.2 | 0.68, 0.83, 0.83, 0.88, 0.79 | missed |
| The host's CPU for an id | 0.55 | 0.80, 0.90, 1.02, 0.85, 0.93 | missed |
| A lone worker's CPU for an id | 0.6 | 1.42 | missed, and worse than before |
| Servers' CPU for a row, in pushes of 70 rows | 0.7 | 0.84 | missed |
| The same in pushes of 860 | 0.8 | 0.82 | missed |

The prototype's wait was about a tenth of the old one. With small pushes, which are 64 hosts of one worker at batch 32, the hosts' own CPU rose to 1.83 times.
That and the lone worker suggest a fixed cost for each step and shard. It was not profiled here.

## Native workers on capped links

The aims were 1.1 times the old speed, and 85% of a link in use.

| Workload | Commit, `slack` | Runs: old, new | Speed over old | Links used: old, new | Bytes over old | Rows peeked |
|---|---|--:|--:|--:|--:|--:|
| `clicks` | `cb9a774`, 0.05 | 3, 3 | 0.97 | 69%, 73% | 1.07 | 35% |
| `clicks` | `2dfc214`, 0.025 | 3, 1, not in turn | 0.75 | 69%, 66% | 1.29 | 71% |
| `standin` | `cb9a774`, 0.05 | 3, 3 | 0.73 | 72%, 65% | 1.19 | 79% |
| `shop` | `2dfc214`, 0.025 | 2, 2 | 0.65, 0.55 | 79%, 66% and 56% | 1.36 | 81% |
| `longtail` | `2dfc214`, 0.025 | 2, 1 | 0.79 | 57%, 55% | 1.22 | 89% |

The new design moves more bytes, and most rows are peeked, so that they cross the link while the workers wait. On `clicks`, the commits that halved the default
[slack](leases.md) doubled the share peeked and cost about a quarter of the speed. The machine's host became busy in the second turn of `shop` and `longtail`. The new `longtail`
was then stopped at a limit of 90 s, so a stall is not ruled out, and no third turn was run.

## The scoreboard, at `608c77b`

Three runs of 140 steps, where the aims were set for 400. The rivals ran once.

| Speed | Aim | Old | New | |
|---|--:|--:|--:|---|
| Over free rows, with slow servers | 0.82 | 0.55 | 0.56 | missed |
| Over free rows, with no cap | 0.9 | 0.74 | 0.69 | missed |
| Over all-to-all at 250 Mbit/s, 1 Gbit/s, and no cap | 2.4, 1.4, 1.3 | 1.82, 1.35, 1.01 | 1.63, 1.23, 0.94 | missed |
| On equal hardware, at 250 Mbit/s and 1 Gbit/s | 1.6, 1.15 | 1.58, 0.98 | 1.50, 0.96 | missed |
| `slack=0` over 32-bit all-to-all, one run | none | | 0.81 | |

A step takes as long with no cap as at 1 Gbit/s, with under half of the cores busy. So the 20 ms over free rows are a chain of waits, and no lack of bandwidth.
All twelve runs of 16 ranks ended with a loss of 0.526972, whatever the links. The old design's twelve lay between 0.525881 and 0.528046, and the synchronous loss is 0.526953.

## A converted DLRM, at `2dfc214`

The aim was to be no slower than before. Each figure is one run's step over the original model's. The four cases ran side by side, on 8 cores each, and the second turn was on a busy machine,
where the old runs of 400 tables passed their limit of 45 s.

| Tables, prefetch | Old | New | |
|---|--:|--:|---|
| 26, none | 1.08, 1.10 | 1.09, 1.13 | level |
| 26, two steps | 1.12, 1.05 | 1.04, 1.06 | level |
| 400, none | 1.13 | 1.54, 1.43 | missed |
| 400, two steps | 1.17 | 1.20, 1.53 | probably missed |

## Not measured

The speed over the RPC peer with no cap, the scoreboard with DLRM or with bags, other seeds, and runs long enough for most rows to earn leases.
