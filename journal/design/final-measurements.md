# The final measurements

These are all the runs behind the page on performance of release 0.4, the spoilt ones too. Unless said, each group had a fresh virtual machine of 32 AMD EPYC cores to itself.
We touched 96 GB of its memory first, because a first touch is so slow there that it once cost a line a third of its speed.

## The scoreboard

`bdaff0b1`, which has the product of `9afc272a`, ran in turn with `ab2880d4`, on PyTorch 2.16. These are milliseconds a step, in runs 1, 2 and 3.

| Line | `ab2880d4` | Now | All-to-all | TorchRec | Loss |
|---|--:|--:|--:|--:|--:|
| `equal-250` | 34.2, 32.2, 35.2 | 32.3, 33.1, 32.0 | 57.8, 60.4, 57.6 | 60.3, 65.3, 58.1 | +0.012% |
| `equal-1000` | 29.8, 30.1, 35.2 | 28.3, 27.1, 23.3 | 33.3, 33.4, 30.2 | 39.0, 41.8, 36.6 | +0.012% |
| `equal-uncapped` | 30.0, 30.5, 31.2 | 29.2, 26.8, 22.8 | 29.4, 30.0, 25.1 | 39.0, 36.6, 34.1 | +0.012% |
| Bags | 146, 153, 134 | 95.3, 90.3, 91.5 | 228, 224, 226 | | +0.000% |
| `many-tables` | 182, 184, 173 | 103, 101, 89.3 | 153, 140, 137 | | +0.006% |
| `gpu-pace` | 37.1, 38.0, 35.1 | 31.0, 33.6, 27.3 | 50.2, 54.5, 52.5 | | -0.009% |
| `exact` | 132, 130, 129 | 73.9, 73.8, 73.7 | 88.5, 86.8, 82.0 | | -0.003% |
| `uncapped` | 43.0, 44.5, 45.2 | 40.8, 58.9, 34.5 | Free rows: 34.8, 31.7, 26.1 | | -0.039% |

- The machine's own host was busy for a while. Its cores waited 129 s in all during our second run, 105 s during `ab2880d4`'s third, and 3 to 23 s in the others. That probably explains 58.9 ms, and it flatters our gain over `ab2880d4`.
- Of a rival's third run we kept only the form with the best median. Another form may have been quicker, so that pair's ratio is an upper bound.
- **`gpu-pace` does not repeat its 2.14,** which was a single run.
- `equal-250` is bound by its link, which needs 27.8 ms of the step. In `many-tables`, a host's cache and server take 350 to 380 ms of CPU a step, on six cores that two ranks also use.

## CPU and waits

`abb7120f`, with the same product, ran in turn with `ab2880d4`. Figures with a range are of three runs, and the others of one. A bold share misses its mark.

| Figure | `ab2880d4` | Now | Share (mark) |
|---|--:|--:|--:|
| 260 tables, ms: a host; a server | 341; 22.0 | 37.6; 6.58 | 0.110 (0.11); **0.30** (0.17) |
| A host on 480 shards; a server under 50 hosts | 33.5; 25.8 | 21.2; 20.4 | **0.63** (0.55); **0.79** (0.7) |
| 8 trainers on 480 shards, ns an id | 1,361 | 924 | **0.68** (0.45) |
| `clicks`, a host | 413 (413 to 456) | 349 (346 to 372) | **0.85** (0.6) |
| Its servers, ns a row | 741 (740 to 816) | 773 (764 to 825) | **1.04** (0.75) |
| `standin`: a host; the servers | 725; 712 | 652; 792 | **0.90; 1.11** |
| `longtail` | 783; 977 | 712; 785 | **0.91; 0.80** |
| The wait on a mature table, ms | 11.5 (10.8 to 12.0) | 5.47 (5.29 to 5.68), with a p99 of 1.92 times that | **0.48** (0.4) |
| On a new one: `clicks` | 13.4 (12.6 to 14.1) | 6.98 (6.30 to 7.12) | 0.52 (0.6) |
| `standin` | 33.3 (28.8 to 35.6) | 20.0 (19.5 to 21.2) | **0.601** (0.6) |
| `longtail` | 97.4 (96.5 to 100) | 44.7 (44.7 to 45.5) | 0.46 (0.6) |
| A lone trainer's step | 1.14 (1.11 to 1.23) | 1.00 (0.99 to 1.01) | 0.87 (1) |
| A failover's stall | 166 (165 to 179) | 173 (170 to 180) | **1.05** (1), within the noise |

**With one table, a server's CPU for a row is no better than `ab2880d4`'s** on two of three workloads. [Earlier single runs](speed-of-the-flat-step.md#cpu-and-waits) gave 0.84, 0.73 and 0.41.
`ab2880d4` takes 10% to 50% less here than it did there, perhaps because the memory had been touched. Our own figures for `clicks` and `standin` are 11% higher. We did not trace that.

## Saves and serving

These ran at `abb7120f` too. In three runs of `versions` the p99 was 6.79, 6.85 and 7.36 ms, with no errors. The callers' own CPU took 3.0 to 3.2 ms at its p99. The job kept 74%, 93% and 81% of its speed.
The four saves of one run of `saves` stalled 2.21, 6.53, 1.77 and 5.60 steps, and kept 94%, 98%, 95% and 100% of the speed. The first writes all rows, and every other one drains.

## A grown-up table

One run of `grown` at `0ce5faba`, with seed 0. The references, at `be7fc1a0`, ended with these held-out losses. The rate was chosen on the seed that is judged, which favours the reference.

| Rate | 0.0283 | 0.04 | 0.0566 | 0.08 | 0.113 | embank at 0.04 |
|---|--:|--:|--:|--:|--:|--:|
| `clicks` | 0.467128 | 0.467103 | 0.468047 | 0.470199 | 0.475058 | 0.467103 |
| `visits` | 0.380193 | 0.379587 | 0.379974 | 0.381497 | 0.385135 | 0.379799 |

Pulls fell 2.19 and 2.42 times, and pushes 2.17 and 2.38. Hosts peeked at 1.7% and 2.0% of their rows. The simulation had foreseen 1.3 to 2.6 times.
**`visits` misses the 0.05% by a tenth.** Its true weights keep turning, so an old row still has something to learn, while its age earns it a long lease. That is a guess: we tried no second seed and no smaller `slack`.

A user's host has a batch of 4,096, and not 64, and its saving may differ. Nothing larger fitted in a quarter of an hour: the references took 878 s, and embank 846 s beside the gate.
A first try, with two servers, 16 shards and the caches' default threads, had not ended after 480 s. On a busy machine, one server, 8 shards and one thread in each cache took half the CPU of two, 16 and eight. So the run has no second copy.

## The gate at 125 hosts, and the three failures

These ran once at `0ce5faba`. The upper 95% limits of the loss were +0.025% on `clicks`, +0.008% on `shop`, +0.015% on `search` and +0.001% on `news`.
The stragglers' p99 wait was 306 ms in calm and 258 ms with faults. With a barrier it was 118 and 12,157 ms.
The part `timers` ran out of time, and `storm` at 500 workers would take about an hour on one machine.

## Twelve minutes with losses

The first run of `steady --batch 256 --calm-seconds 15`, at `be7fc1a0`, had 17 cores, and the references above had the other 15. **Separate cores did not keep them apart.** The calm speed was 40,687 samples a second before
and 48,060 afterwards, and the job kept 44,293. That is 92% of the better one, which says little. Its longest stall was 2.26 s.

The second had the machine to itself, at `abb7120f`. The calm speed was 53,248 before and 48,606 afterwards, and the job kept 52,104, or **97.9% of the better.** Its longest stall was 2.22 s.
It fell to about 85% for the last 80 s. The machine's cores waited 146 s for their host in that run, but we do not know when.

## An hour of calm load

`ailing calm --server-mb 100 --full-mbit 25` ran on a shared machine, with a `dev` build of `9d726184`. Its 32 cores were 94% busy, with a load average of 194, and up to 528.
The links were 88% full, and the counts exact. **Pairs changed 47 times, where the mark is none.** The logs ended with the run, so we do not know why.

A second hour kept its logs, with a build of the final code that has assertions. The machine was 93% busy, with a load average of 271, and up to 1,127. The links were 90% full.
Nothing moved for 50 minutes. Then the coordinator found one server "much slower than its peers" three times, and another once, each with `culprit=Other`. **Pairs changed 72 times** by the end. Counts were exact.
We first guessed at starved servers. But all four came after the load average had fallen under 170, with 15% to 49% of the CPU idle. **The cause is unknown,** and no quiet machine was tried.

A third hour followed [a fix of the likeliest cause](../bugs/cluster/sound-server-taken-for-slow.md), with a `dev` build of `5ecb447d` on five cores. Other tests shared those for about 20 minutes.
The links were 95% full, and **no pair changed.** The machine was less crowded than before, and this is one run.

## Not run

`ailing`'s faults, `regroup`, `tier`, saves of 40 million rows, and the parts `800`, `mixed`, `fan-in`, `threads`, `keys`, `thread` and `ordinary` of `marks.py` have no figure on the final code. [Earlier figures](earlier-figures.md) has what else left the page.
