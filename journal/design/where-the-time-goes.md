# Where the time goes

## The question

Native jobs now train [in windows](../../docs/internals/windows.md). On one machine that takes the servers out of a step. **How fast is the main job, over free rows, on real machines?**

It has 496 native workers on 62 hosts, batch 512, a model of 43 ms, 200 million keys, two copies of each shard and stride 4 with the real ramp. The mark, after step 2,048, is 0.85 of the speed with free rows,
and at most half of `6778d184`'s time beyond them.

We expect that the hot rows sit at their cap of 16,384, and that their all-reduce is the next bottleneck. 32 cores cannot show that: 496 workers would queue for them, and loopback has neither a link's delay nor its rate.
A short run with a large `--slack`, which leaves few hot rows, should separate the all-reduce from the rest.

The smallest cluster that answers this has the job's own 62 hosts of 8 cores, 30 servers of 4 and one coordinator, as in [the last such runs](short-steps-at-scale.md). It may cost 200 core-hours, which is 19 minutes.

## The answer: missed, and windows are slower here

**At stride 4 with the real ramp a step took 629 ms, and with free rows 78 and 97. That is 0.12 to 0.15 of their speed, where the mark is 0.85.** The same run took 275 ms before it entered windows.
The hot rows did sit at their cap. With few of them a step took 136 ms, so they are the bottleneck. Their all-reduce is only one part of it.

The workers are native: the model is a sleep, and the all-reduce is the benchmark's own, over TCP. Ours is `e59576cf`. Every run began on a new cluster and a new table, on the same machines.

| Build | Steps | Runs | ms a step | Speed over free rows | Hot rows |
|---|---|--:|--:|--:|--:|
| Free rows, first and last | 30 to 100 or 130 | 2 | 78, 97 | | |
| `6778d184` | 30 to 80 | 2 | 335, 317 | 0.23 to 0.31 | |
| Ours with the ramp: before windows | 50 to 100, and 100 to 500 | 1 | 285, and 275 | 0.27 to 0.35 | |
| That run at stride 2 | 540 to 768, and 768 to 1,000 | | 402, and 531 | 0.15 to 0.24 | Not recorded |
| **That run at stride 4** | 1,040 to 1,100 | | **629** | **0.12 to 0.15** | 16,388 |
| Ours with `--no-ramp` | 30 to 80 | 1 | 435 | 0.18 to 0.22 | 16,440 |
| That with `--max-read-delay 30` | 30 to 80 | 1 | 429 | 0.18 to 0.23 | 16,440 |
| That with `--slack 2` instead | 30 to 80 | 1 | 136 | 0.57 to 0.71 | 648 |

At equal steps, stride 4 takes 1.46 times `6778d184`'s time beyond free rows, where the mark is 0.5. With few hot rows it takes 0.2.
That last run is a control and not a setting to train with. Its longer leases also moved a tenth fewer rows.
Every run that ended passed its count of updates, which was 4.46 billion in the long one. Runs with the same flags had the same digest, and the longer read delay did not change it.

**These machines were poor, and got worse.** They were virtual, and their network is a tunnel on the same cores. In each run with servers the unluckiest host lost 2.6 to 4.7 of its 8 cores to strangers.
`6778d184` took 169 ms for a like job on another day's machines, so compare only within this table. I cannot say how much of the rise from 402 to 629 is the machines, the stride, or the shards that were moved meanwhile.

## The limit

All machines first sent to a neighbour at once for two seconds. A host received 166 MB/s at the median and 57 at worst, and a server 149 and 39. A round trip took 1.8 ms when idle, and 5 to 9 under the job.

| Part of a step at stride 4 | How it was counted | Median link | Slowest link |
|---|---|--:|--:|
| The model and its samples | Measured with free rows | 45 | 45 |
| The all-reduce's hops | 12 in a row, of 0.9 ms | 11 | 11 |
| Its bytes | 16,388 rows of 64 bfloat16, of which a host sends nearly twice as many: 4.1 MB | 25 | 72 |
| **The limit, since those follow each other** | | **81** | **128** |
| A server's link, which can overlap them | It sent 7.4 MB a step in the run with no ramp | 50 | 190, unless its shards move |
| A server's CPU, likewise | 350 to 480 ms a step on 4 cores, with the kernel and the tunnel | 88 to 119 | |

So **629 ms is 4.9 times the limit of 128.** The run's 1,100 steps took 437 s. Even at the limit, a full cap would allow only 0.6 to 0.76 of the free rows' speed on these links.

## The phases

`perf` recorded every worker's system calls in some 40 to 75 steps near the end of each run, and pings aligned the clocks. A host has finished a phase when its last worker has.
Cells are the ms at which **half, 90% and all** of the hosts had finished, from when the middle one left the previous all-reduce. They are means over those steps, which took up to 8% more or less than the table above says.

| Phase | Stride 4, ramp | No ramp | No ramp, few hot rows | `6778d184`, second run | Free rows, first run |
|---|--:|--:|--:|--:|--:|
| Leave the all-reduce, or the barrier | 0, 33, 78 | 0, 22, 78 | 0, 8, 16 | 0, 3, 12 | 0, 6, 15 |
| Step the hot rows | 3, 37, 86 | 2, 25, 83 | 0, 8, 16 | | |
| Hand over, fetch the hot lists, announce | 9, 51, 126 | 8, 36, 106 | 15, 30, 52 | 3, 14, 46 | |
| Look up | 143, 292, 458 | 85, 147, 303 | 22, 39, 67 | 196, 204, 236 | 0, 7, 15 |
| The model | 189, 341, 514 | 131, 194, 353 | 67, 86, 119 | 241, 251, 291 | 46, 52, 63 |
| Sum within the host | 196, 354, 549 | 135, 205, 377 | 68, 87, 123 | | 46, 53, 64 |
| Leave the next all-reduce | 662, 694, 740 | 455, 477, 528 | 140, 148, 155 | 303, 306, 314 | 78, 84, 93 |
| **From the last model's end until half have left** | **148** | **102** | **21** | 12 | 15 |

These are one worker's **typical and slowest-1%** times, in ms.

| Call | Stride 4, ramp | No ramp | No ramp, few hot rows | `6778d184` | Free rows |
|---|--:|--:|--:|--:|--:|
| The all-reduce or barrier, with the wait for others | 412, 1,021 | 253, 793 | 66, 163 | 60, 121 | 32, 52 |
| Stepping hot rows | 2.6, 14 | 2.3, 10 | 0.3, 1.3 | | |
| Handing over, with the hot lists | 5.8, 46 | 5.1, 32 | 2.7, 237 | 1.3, 21 | |
| The lookup | 5.3, 737 | 2.7, 683 | 0.8, 142 | 180, 341 | |
| All of a step's waits, by the benchmark's own count | 584, 1,513 | 353, 832 | 79, 376 | 259, 532 | 32, 52 |

## Computing, sending, disk and waiting

**The machines mostly waited.** These are the kernel's counts for the median machine in the traced steps at stride 4 with the ramp. They cover whole steps, and not only the time up to the 90%.

| Share of the cores | Programs | Kernel, for sockets, the tunnel and new pages | Waiting for disk | Taken by strangers | Idle | Sent, and the share of a median link |
|---|--:|--:|--:|--:|--:|--:|
| A host | 3% | 4% | 0% | 4% | 89% | 8.5 MB/s, 5% |
| A server | 7% | 11% | 0.5% | 15% | 66% | 17 MB/s, 11% |

A server's disk was busy 5% of the time, and 93% of its syncs took under 13 ms. A worker's 656 ms were 47 for the model, 12 for hot rows and handing over, 140 in the lookup and 457 in the all-reduce.
About two thirds of those 457 were the wait for the last host to come.

## Why the last were last

1. **A lookup waited for a server, which windows should prevent.** Most took 5 ms, but in half of the steps with no ramp some host's took 200 to 700. The cause is `max_read_delay`, which is 1 s.
   Once a window lasts longer than that, a shard's news is too old before its next turn, and the lookup waits for newer. That makes the window longer still.
   With 30 s the mean lookup fell from 92 ms to 3, and the slowest 1% from 683 to 24. I did not trace why the newer news took so long.
   **That run was no quicker, though.** One host lost 4.7 of its cores and was last in 32 of 38 steps, and the all-reduce took 199 ms after it. So the gain from a cure is not known.
2. **A slower machine.** Hosts have equal work up to the all-reduce, and a host's lateness follows the time that strangers took from it, with a correlation of 0.84 to 0.96 in those runs with servers.
   In the long run one host, which lost 3.1 cores, was last in 17 of 48 steps.
3. **More work, in the all-reduce.** It takes 100 to 200 ms after the last host has come, against 21 with few hot rows. Each of its 12 hops between hosts waits for the slower end.
   It also cuts no slice below 8,192 floats, so only 16 of the 62 hosts own one, and the busiest sent 1.8 times the median.
4. **More work, on the servers.** Every answer has the shard's hot rows with their state. A host received 2.1 MB a step, against 0.8 with few hot rows and 1.2 under `6778d184`.
5. **Turns are uneven.** A server leads shards i, i + 30, i + 60 and i + 90, which have only two of the four turns. So it has two rounds at once, and then none.
   With few hot rows, a window's four steps took 119, 173, 120 and 147 ms. That this is the cause is a guess.
6. **Shards that move.** The rule for [slow servers](slow-servers.md) acted seven times in the long run, two and three times under `6778d184`, and once with few hot rows. No shard lacked a copy in the long run's last 90 s.

## What was not measured, and what went wrong

- **Step 2,048.** The steps were about three times as long as I had planned for, and the runs took 192 of the 200 core-hours. By the rule and this Zipf, the cap would bind until about step 3,300.
- **Three alternations.** Each of our figures has one run, and `6778d184` never ran beyond step 80. Our steps before windows are the nearest thing to its later ones.
- The phases inside a server, machine by machine. The kernel's time is not split between sending and new pages. Nothing here says what PyTorch or NCCL on a quick fabric would take, or what stride 4 costs in loss.
- **Three runs are left out.** My time limit ended the first one in windows, at 380 to 600 ms a step, by killing its workers and servers. Its 62 agents kept trying to deliver, as they are meant to for 15 minutes, and I ended them after five.
  Beside them each host sent 17 MB/s more, to the next clusters on the same addresses, presumably the same pushes again and again. The counts and digests show that none was applied.
  Those two runs took 406 ms with the full cap and 309 with few hot rows. `6778d184`'s first run was also beside them, but had no such traffic.
- I expected the all-reduce's bytes to be the loss. They would explain 25 to 72 ms. The rest is coordination.

The runs used `python benchmarks machines`' commands with `--rows 200M`, from a throwaway script that added the trace.

## What to change first

1. **Make the hot rows cheap, and until then do not turn windows on by default for such a job.** Take their sum off the step's path, by overlapping it with the next model, or have far fewer of them.
   Either needs [the quality gate](long-rounds-gate.md) again. The control shows the prize: 136 ms against 435, and against `6778d184`'s 317. Spreading the slices over all hosts, and sending a host only what it lacks of the hot rows, change no result.
2. **Keep a lookup from waiting for news when a window outlasts `max_read_delay`.** Any model of over 250 ms has such windows at stride 4, so try that on one machine first, with a slow link.
3. Give a server's shards different turns.
4. Then ask this question again, with short runs in turn before any long one. Even with few hot rows the mark is missed, since one host with half its cores sets the pace.
