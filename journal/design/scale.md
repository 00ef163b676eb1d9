# A thousand processes

**The aim.** 3 million samples/s for five minutes, from 120 servers and 880 workers, over 200 million rows that are all
written and replicated. [Performance](../../docs/reference/performance.md) has the latest results and the commands. This is how they came
about, and what we expected wrongly.

## Sizing it

The virtual machines' network is a tunnel that costs about 5 CPU-s a gigabyte and 100 us an exchange. By estimate that
needed `int8`, the largest batch allowed (2,048) and some 570 cores. We rehearsed at an eighth of the size: 16 servers on
8 machines of 4 cores, 112 workers on 7 of 6.

| Rehearsal | Thousand samples/s | Retries a step | Bytes sent a sample |
|---|--:|--:|--:|
| `634a6b4`, no cache | 790 | 8.3 | 1,647 |
| `634a6b4` | 928 | 6.9 | 1,083 |
| `0137a31`: after a refusal, a writer sends one push and grows its window again | 1,189 and 1,259 | 0.1 | 790 |

From 75 thousand a server we guessed at up to 7 million in all. **It was 3.5.**

## Frames bind, not rows

![Version 0.1: samples a second over five minutes, around the loss of a machine, and for each server at four sizes](../../docs/plots/many-machines.png)

At full size (`7793dec`), one run each:

| | Million samples/s | Rows moved for each id | Frames sent to a server in a step | Busy cores on a servers' machine |
|---|--:|--:|--:|--:|
| No cache | 3.66 | 1.13 | 2.0 | 2.6 |
| Cache | 3.52 | 0.91 | 2.3 | 2.5 |
| No cache, no prefetch | 3.94 | 1.08 | 1.0 | |
| Cache, no prefetch | 4.22 | 0.99 | 1.0 | |

We expected the cache to win by a fifth, and it lost by 4%. Three things explain it.

- **A frame holds about 200 rows,** against 1,600 at 15 servers, and over half of a servers' machine's CPU is spent outside
  embank, in the tunnel. Moving a fifth fewer rows in the same frames left that CPU where it was.
- **Prefetch doubled the frames.** With 880 workers the hottest rows never earn enough staleness to be read a step early,
  so every step read them again, late, from every server. That turning prefetch *off* was 20% faster showed it. Since then a
  late read rides in the frame of the step's pushes, which took frames from 1.96 to 1.05 at 32 workers. The repeats are below.
- **The rows were young.** A budget is counted in everyone's updates, so 880 workers need far more steps than 16 to earn
  the same saving. After 570 steps, a fifth of all ids were still cached rows that had to be asked about.

The same cost of frames, and the fact that a step waits for the slowest of 60 unequal machines, is why speed for each server
fell from 69 thousand at 15 servers to 28 at 120. One process on each machine that merges its workers' frames would attack
this directly; it was only reasoned about.

## Fewer frames

| Commit | Frames out, and back, for a server in a step | Million samples/s | No cache | Ratio |
|---|--:|--:|--:|--:|
| `7793dec` | 2.3, 2.3 | 3.52 | 3.66 | 0.96 |
| `b432a0b`: late reads ride with pushes | 1.3, 2.3 | 3.50 | 3.30 | 1.06 |
| `a64105c`: rows and acknowledgements share a frame (a run of 61 s) | 1.0, 1.4 | 3.34 | 2.98 | 1.12 |

The ratio rose, but the speed did not, as it should have if frames were the whole story. The repeats ran on other machines, which differ by
up to twice, and each is one run, so they neither prove nor refute it.

## Losing a machine

Detection and new epochs took 1.2 s, and the longest step 1.9 s. But throughput came back only to 84%, and stayed there. With
one shard for each server, a lost copy cannot be spread: four servers went from two copies to three, and everyone waits for
them. Several shards for each server would spread it, at the price of more and smaller requests; we did not measure that.
Those four servers also shared two machines, because ties went to the lowest ids. With new backups on distinct machines (`b432a0b`) the stall was
2.0 s, and throughput 82% after 10 s and over 90% once the copies had ended, after 25 s.

The default of one second's silence is tight for crowded virtual machines. In twelve minutes of full load, nine live servers
were declared dead, seven of them in one burst. No update was lost, but one such failover held steps for 3.2 s. After it a few
steps waited up to 9.8 s, and in two runs without any failover a step waited 5.5 s. We did not find out why.

## On one machine

The thousand processes also run on 32 cores, and pass the version check, but at batch 512 a frame holds about 60 rows and a
sample costs 85 CPU-us on workers and 93 on servers: 133 thousand samples/s (`d6f61e6`). It is a test of the protocol at
that size, and no measure of speed.

## Rounds on 116 machines

Everything above is version 0.1. This is the first run of rounds and leases (`ffdb2e5`) on separate machines, beside the last commit before them (`9f143e4`)
on the same ones. Both ran as 55 hosts of 16 workers with a barrier. Each figure is one run, and two alike gave 2.84 and 3.01 million samples/s.

**I expected it to fail, and it did not.** No run hung, and no live server was declared dead. Four runs of 60 steps gave one digest: a calm one, one with
six cache threads in place of three, a paced one, and one that lost a machine. That loss held one step for 1.2 s, where 0.6 s is usual.

**We aimed at twice the old speed.** We got 0.65 of it over the same 320 steps with four shards a server (3.47 against 5.34 million samples/s), and 0.58 with one.
After those 320 steps the held-out loss was 0.3% above the old commit's. Hosts sent and received 0.41 of the bytes, which bought nothing on links that were not full.

The first suspect was the calendar. A lease needs `batch - hosts` to be twice the row's pace, and with 55 hosts at `slack=0.025` no row of steady pace gets there before about
step 500. In five minutes, which is 600 steps, leases saved 0.5% of the rows. And a young row is urgent, so 86% of a host's rows were peeked in steps 16 to 60, and 54% over the whole run.
But taking urgency away gained little:

| The first 60 steps or so | Million samples/s | Step, ms | In lookup, p50 | From a host's gradients to its next rows, p50 |
|---|--:|--:|--:|--:|
| 120 shards | 2.84 | 636 | 297 | 521 |
| `--no-adaptive`: no peeks and a fifth fewer rows. The model diverges | 3.67 | 491 | 35 | 393 |
| `--step-ms 200` | 3.03 | 595 | 279 | 324 |
| `--cache-threads 6` | 3.16 | 571 | 270 | 490 |
| The same with 240 shards | 3.73 | 483 | 246 | 400 |
| 480 shards, three cache threads | 4.23 | 426 | 257 | 329 |

With no peeks the wait moves from the lookup into `step()`, which waits for the previous round. And 200 ms of sleep cost nothing, so they had been spent waiting.
**The bound seems to be the length of one round, and no machine's capacity.** A host encodes, the primary adds up and previews, both copies log and apply, the primary answers the
reads, and the host decodes. Each stage waits for the slowest machine of the stage before, and a host may not run more than one round ahead. The old design
let pushes and reads of different steps overlap. With 120 shards, no thread of any host or server was more than 0.4 busy. A host's cache threads worked about 120 ms each in a step, and the
slowest servers' threads about 250. We have no timestamps from inside a round, so the stages' shares are not known.

It is no effect of size. 16 servers and 7 hosts took the same 600 ms a step: 373 and 386 thousand samples/s, against 699 for the old commit.

**More shards looked like the cure, and were not.** A round is one entry, which one thread works through, so four shards a server should shorten it, and over 60 steps they gave 4.23 million.
But the run of 320 steps began at 4.3 to 4.9, and after 35 s fell to between 3.1 and 3.8, while lookups got quicker and the machines idler. So the time went into waiting for
the previous round. **We did not find out why.** The old commit did not sag in the same setting. I suspected the first writing of extents, since a round waits for the slowest of all the disks' syncs.
But no server's machine averaged more than 0.06 of a core waiting for its disk, which neither shows nor excludes short stalls. These two runs also kept their files in another place than the others did.

What is left to try, none of it measured: timing each stage of a round, and the syncs first; encoding and sending the last part while the peeks are out; and letting a host run two rounds ahead when the model is quicker than a round.
A job whose model takes as long as a round should see only the peek, and a table that is thousands of steps old should have few of those. Neither was run at this size.

## Shorter rounds on 116 machines

[Shorter rounds](shorter-rounds.md) (`0b39f17`) ran in the same layout, on other machines. These were slower: the benchmark's model, which has not changed, took 4.5 CPU-us a sample against 3.0.
Over five minutes it did **4.61 million samples/s, and `9f143e4` 3.03**. That is 1.5 times, where we had 0.65 and wanted 2. Each is one run, and the old commit wandered between 2.0 and 4.1 million
in its own. It also lost more to the slower machines (5.34 before) than their speed explains, so some of the gain may belong to the machines. [Performance](performance-of-0.2.md#a-thousand-processes) has all the aims.

### Timing a round

Last time we could not say where a round's time went, and `embank top` showed only the wait in lookups, which was under half of a step's. Now a primary times each round's stages, and `top` names whom they wait for.

| Way to tell who is slow | |
|---|---|
| Hosts report whom their round waits for | They learn that only once a round is a second old, and a step takes less |
| Compare hosts' own times | Under a barrier all take equally long, and it needs their clocks or their names |
| Share each moment of a wait among all hosts that are still missing | Fairer, but it takes time for every host at every arrival |
| **Charge a stage to the host that ended it** | Kept. It is one addition a stage, and several slow hosts share the blame over the rounds |

Only the last was built. It was checked by something that it cannot see: in the five-minute run it named hosts 43, 21 and 44 most, and those were the three machines whose
kernels reported the most stolen time, 0.9 to 1.3 of their 6 cores, against a median of 0.05.

### Shards and threads

Seconds 5 to 24 of one run each. The stages are means in ms, and a primary's work overlaps them.

| Shards | Cache threads | | Million samples/s | First parts | Last parts | Commit | A primary's work | Hosts' CPU-us a sample |
|--:|--:|---|--:|--:|--:|--:|--:|--:|
| 120 | 6 | | 2.75 | 49 | 149 | 107 | 262 | 29 |
| 240 | 3 | | 4.02 | 51 | 112 | 81 | 129 | 30 |
| 240 | 5 | Syncs answered before saves | 3.89 | 56 | 105 | 82 | 128 | 30 |
| **480** | 5 | | **4.65** | 71 | 121 | 52 | 63 | 32 |
| 480 | 5 | Four threads a server, not two | 4.55 | 65 | 112 | 52 | 94 | 33 |
| 960 | 5 | | 4.17 | 80 | 132 | 50 | 39 | 38 |

With few shards the step is one thread's work on a round. With many, the hosts pay for each: 54 frames for each worker and step became 100. More threads gained nothing on either side.
The default of three cache threads was not run with 480 shards.

**The sag did not come back, so we still do not know its cause.** I expected the disk. A replica first saves its rows once it has logged 128 MiB, which with 480 shards is after about 35 s, just when the speed fell last time.
And the log's sync waited for any save in its batch. So I had a cure ready, which answers the sync first (`8a2a624`). But without it the speed held through the saves, 25 MB/s on each server, no round was held back,
and under 0.01% of the syncs took over 51 ms. The cure gained nothing, and is removed. The time of the old sag still points at those machines' disks, and `top` would now show it.

### What a step waits for now

Of a step of 390 ms, a worker spends about 25 outside embank's calls, 270 in its lookup, and 95 in `step()` and at the barrier, waiting for slower hosts. No machine is over 70% busy, and no thread over half.

**The wait no longer hides behind the model.** With 190 ms of sleep the lookup still took 200 ms, and with 350 it took 220 (`9f143e4`: 450). So pacing at 3 M left a p99 wait of 0.60 of the step, where we wanted 0.25.
Forecasts cut the peeked rows from 86% of a host's to 53% in the first 60 steps, and from 54% to 35% over five minutes. But those must still be added up over 16 workers, encoded, summed, stepped, sent back and decoded, one after another,
and each stage ends with its slowest machine. A host's cache takes 800 CPU-ms a step, on six cores. Only an older table, with fewer urgent rows, or fewer cycles for each peeked row would help.

### Worse runs

- **Capped links are still half used:** 51% at 250 Mbit/s for each servers' machine, against 80% and more on [one machine](shorter-rounds.md). First parts, last parts and the commit then took about 200 ms each. We did not find out why,
  and the run had only 20 steps. `9f143e4` was far worse there: it needed 40 s to fill the table, and was stopped at under 0.4 million samples/s.
- **Uncached workers no longer collapse under that cap, but still repeat requests:** 54,000 in 26 s, or 0.25%. Probably the waits of over 2 s outlast the timer for a silent shard. The repeats fell from 38,000 in one stretch of ten seconds to 11,000 in the next.
- **Free-running hosts are slower than synchronous ones,** 3.1 million against 4.6. They make no forecasts, and peeked at 86% of their rows.

### The three failures

The old test of waves watched the timer of `flush_interval`, which a synchronous job does not have. Waves now come from leases, so every row gets the longest lease from the start, and the control gives all rows one phase.
My first version dropped the workers' sleep and read 1.59 and 1.86. That was the meter: rows move while the model computes, and without a model they were counted in one step or the next by chance. With the old sleep back it read 1.15 and 1.02.

The storm at 500 workers is 24 billion ids for each of its runs, and was not run. With separate caches a hot row's period does not depend on the number of workers, by the rule for leases, since its batch and its pace both grow in proportion.
At 20 workers it moved 0.257 as often as with no cache, just over the mark of 0.25. Under the later rule for leases (`a44fd17`), ten workers gave 0.13.
