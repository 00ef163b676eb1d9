# What the flat step and the trainer's path gained

These are runs of `bc0f9594` and `ab2880d4` in turn, on a quiet 32-core virtual machine, by `benchmarks/marks.py`. Both builds ran the new scripts.
[Lanes](lanes.md), [the wire](flat-wire.md), [shards](flat-shard.md), [the trainer's path](trainers-path.md) and [the layer](packed-layer.md) tell what each part gained by itself, where that was measured.

## The scoreboard

Milliseconds a step, as medians and ranges of three runs. Log loss was at most 0.003% from synchronous training's.

| Line | `ab2880d4` | Now | All-to-all | Free rows | Over all-to-all | Mark |
|---|--:|--:|--:|--:|--:|--:|
| `equal-250` | 31.5 (31.4 to 32.5) | 31.3 (31.2 to 34.0) | 58.8 (57.4 to 59.3) | 27.2 | **1.88** | 2.0 |
| `equal-1000` | 28.1 (26.1 to 28.1) | 25.5 (25.2 to 27.2) | 32.0 (29.9 to 32.4) | 22.4 | 1.25 | 1.25 |
| `exact` | 130 (126 to 132) | 74.1 (73.6 to 75.5) | 85.1 (83.4 to 85.9) | 31.3 | 1.15 | 1.1 |

**Much of the rise from 1.61 and 0.96 is not the flat step's.** Here `ab2880d4` reaches 1.87 and 1.14. The scripts now keep glibc from returning a step's pages, for every contender,
and give servers their default threads. The product does the first by itself, and `ab2880d4` does not. The machine also differed from the earlier one.
On `equal-250` the link needs 28.2 ms a step under both builds, so twice all-to-all takes fewer bytes or a link that is 96% busy.

The other lines ran once, at `fd461d59`, before the fix for the pages. A run of `equal-250` there took 44.1 ms, which looked like a loss until runs in turn on one machine showed otherwise.

| Line | Over all-to-all | Mark | What limits it |
|---|--:|--:|---|
| 200 ids in bags | **1.37** | 2.5 | Servers' work on new rows, and the chain of push, replication and answer |
| `many-tables` | **1.36** | 2.0 | Servers' and caches' CPU |
| `gpu-pace` | 2.14 | 2.0 | |
| `uncapped`, over free rows | **0.69** | 0.85 | The rank's own CPU |

### Again, with the tier and the real TorchRec

These are the three runs of `4e1deaf1`, in turn with `ab2880d4`. The loss was 0.012% above synchronous training's on the first two lines, and 0.003% below on `exact`.

| Line | `ab2880d4` | `4e1deaf1` | All-to-all | TorchRec | Free rows |
|---|--:|--:|--:|--:|--:|
| `equal-250` | 37.8, 31.0, 31.4 | 35.5, 31.9, 32.4 | 61.4, 58.6, 57.8 | 60.4, 58.6, 60.4 | 28.2, 31.0, 24.7 |
| `equal-1000` | 28.5, 27.9, 27.4 | 25.8, 25.8, 25.4 | 30.0, 30.3, 33.5 | 37.6, 37.3, 38.9 | 19.6, 21.7, 22.7 |
| `exact` | 136, 126, 128 | 73.3, 75.6, 75.5 | 85.4, 83.9, 86.8 | | 28.9, 28.4, 31.6 |

**Nothing since `bc0f9594` has moved these lines.** The ratios fell to 1.79 and 1.18, the second mostly because the rival ran quicker. `equal-250` may have lost 1 ms.

## CPU and waits

Each share is of `ab2880d4`'s figure, and a bold one misses its mark. The first three lines are of two runs against three. **All others are single runs.**

| CPU | A host | Share (mark) | A server | Share (mark) |
|---|--:|--:|--:|--:|
| 260 tables, ms a step | 307 to 32 | 0.10 (0.11) | 20.2 to 5.0 | **0.25** (0.17) |
| 480 shards | 30.0 to 18.8 | **0.63** (0.55) | 2.7 to 2.0 | 0.74 |
| 50 hosts | 5.3 to 3.3 | 0.62 | 24.2 to 18.3 | **0.76** (0.7) |
| 800 tables | 1,311 to 59 | 0.045 (0.06) | 47.1 to 3.7 | **0.079** (0.06) |
| 8 trainers on 480 shards, ns an id or a row | 1,372 to 751 | **0.55** (0.45) | | |
| `clicks` | 444 to 320 | **0.72** (0.6) | 827 to 698 | **0.84** (0.75) |
| `standin` | 740 to 539 | **0.73** (0.6) | 973 to 715 | 0.73 (0.75) |
| `longtail` | 743 to 623 | **0.84** (0.6) | 1,950 to 800 | 0.41 (0.75) |

Making 800 tables fell from 47 s to 2.6, and their first step from 1.1 s to 0.2.
What is left on a server is the fixed cost of each shard's round, log and sync. On a host, the codec and the short names of ids take two fifths.

| | Before and now | Share (mark) |
|---|--:|--:|
| The wait on a mature table, ms | 10.1 to 5.1, with a p99 of 10.2 | **0.50** (0.4) |
| On new ones: `clicks`; `standin`; `longtail` | 12.4 to 6.7; 30.3 to 18.8; 82.5 to 41.8 | 0.54; **0.62**; 0.51 (0.6) |
| A lone trainer's step | 1.09 to 0.90 | 0.82 (1) |
| A failover's stall | 162 to 162 | 1.0 (1) |
| The trainer's thread with prefetch, 26 modules: batch 16; 512 | 8.1 to 3.0; 9.6 to 3.4 | **0.37; 0.35** (0.33) |
| The same for 400 tables | 96 to 3.7; 129 to 13.8 | 0.038; **0.107** (0.067) |

| Converted over PyTorch's sparse tables (mark: 1) | Attention | Ragged | Width 1 | Accumulation |
|---|--:|--:|--:|--:|
| SGD, before and now | 1.47, **1.23** | 2.26, **1.18** | 3.95, **2.54** | 2.86, **1.64** |
| Adagrad | 1.14, **1.11** | 1.28, 0.70 | 1.14, **1.05** | 2.30, **1.43** |
