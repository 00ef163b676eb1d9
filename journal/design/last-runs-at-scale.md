# The last runs at scale

## The questions

[The earlier runs](windows-at-scale.md) left parts of each question open. 32 cores cannot answer them: 496 workers would queue for the cores, and loopback has neither a link's delay nor its rate.

1. **How fast is the job with 200 ids a sample and a model of 170 ms?** It has never run. The mark is 0.83 of the speed with free rows. By [a server's capacity](a-servers-cpu.md) it needs some 60 servers of 4 cores, beside the 62 hosts of 8.
   Short runs alternate three times with `6778d184` and free rows, in about twelve minutes.
2. **Is DeepFM on 256 PyTorch ranks twice as quick as all-to-all?** Only single runs ended. Three alternations need 32 hosts of 8 cores for about a quarter of an hour.
3. **How fast is `6778d184` after step 2,048 of the main job?** Our mark is stated against that, and it never ran past step 80. One long run of each build, between runs with free rows, needs 62 hosts and 30 servers for about twenty minutes.
4. **Do the promises hold on separate machines,** while a server is destroyed every two minutes under that job with `--tolerate 2`? Two more jobs record their calls beside it. That takes the same machines for ten more minutes, on the final code.

The machines were virtual, with a tunnel for a network and a round trip of at least 2 ms. Strangers took up to 4.9 of a host's 8 cores. Compare only within one table.

## 1. 200 ids: missed

The job is `longtail` on 200 million keys, with two copies on 60 servers. Ours is `fa3f4db3`. Each run had a new cluster and 36 to 48 steps.

**We lost these runs' reports.** The collector's files were too large to be copied, and we gave the machines back before we saw that. The times below are inferred from each host's bytes in each second, over a third of the run's second half.
Two reports were printed in part, and agree: workers waited 436 and 430 ms a step in the first run in windows and in the last line's.

| ms a step, inferred | First | Second | Third |
|---|--:|--:|--:|
| Free rows, roughly | 300 | 300 | 390 |
| `6778d184` | 860 | 720 | 760 |
| Ours at stride 4, with no ramp | 720 | 700 | 1,000 |
| Ours with a round in every step | | | 690 |

That is about 0.4 of the speed with free rows, where the mark is 0.83, and no clear gain over `6778d184`. Neither side was busy: the median server used 1.0 of its 4 cores, the median host's agent 0.5, and each sent about 20 MB/s.
A host sends 14 MB in a step, which takes 85 ms on a median link and 250 on [a bad one](where-the-time-goes.md#the-limit). So more servers would not help. We did not trace the waits.

## 2. PyTorch: missed

DeepFM ran on 32 hosts of 8 ranks, each with a server and a cap of 1 Gbit/s, with two copies, on `fa3f4db3`, PyTorch 2.13 and Gloo. Runs have 40 steps, of which the last 24 are timed.

| ms a step | First | Second | Third |
|---|--:|--:|--:|
| All-to-all in two hops, with 8-bit rows | 261 | 277 | 304 |
| Ours, with the defaults | 188 | 220 | 244 |
| Over all-to-all (mark: 2.0) | **1.39** | **1.26** | **1.25** |
| Of our step, in the lookup and in `step()` | 10 | 11 | 13 |
| Free rows, before the first pair and the third | 190 | | 151 |
| Ours at stride 4, with no ramp | | | 248 |

Our held-out loss was 0.50952 to 0.50954, and all-to-all's 0.50959. **Free rows themselves are only 1.4 to 2.0 times as quick as all-to-all here,** since the dense all-reduce takes 140 to 180 ms. So the mark was out of reach on these machines.
In windows `step()` took 66 ms for the sum of 1,024 hot rows, and `backward()` 55 less than in the run before it. So the sum cost about what the rounds had, where [it once added 160 ms](windows-at-scale.md#3-pytorch-missed).

## 3. The main job after step 2,048: missed

It has 496 native workers on 62 hosts, 30 servers, batch 512, a model of 43 ms and 200 million keys. Ours is `395c50d0` without its fix of `"skip ahead"`, with stride 4 and the real ramp.
Each run had a new cluster and 2,300 steps, and applied all of its 9.3 billion updates once, to 198 million rows. **Each ran once:** three alternations would have taken an hour of 620 cores.

| ms a step | Steps 50 to 500 | 540 to 1,020 | 1,040 to 2,048 | After 2,048 | Longest wait |
|---|--:|--:|--:|--:|--:|
| `6778d184` | 289 | 296 | 299 | 259 | 7.3 s |
| Ours, with two copies | 317 | 246 | 219 | **220** | 3.9 s |
| Ours with archives, and four servers destroyed | 461 | 291 | 336 | 272 | 9.2 s |

With free rows a step took 84, 92 and 78 ms: before ours, between it and `6778d184`, and after that. So ours has **0.40** of their speed, where the mark is 0.85. Its time beyond them is **0.76** of `6778d184`'s, where the mark is 0.5.
The slack was not suspended in the timed steps. Without a stride the job would stay on the path of the first column, which is no quicker than `6778d184`.

In those steps a worker's median lookup took 3 ms, against 142 under `6778d184`. Its median wait in all was still 129 ms, so nearly all of that is the hot rows' sum, with the wait for the last of 62 hosts.
One lookup in a hundred took over 450 ms, and each such lookup holds up the whole job. We took no trace of system calls.

## 4. Destroyed servers: nothing lost, and slow to heal

The third line above had `--tolerate 2`. One server was destroyed after 115 s, two that had both full copies of a shard after 325 s, and a fourth after 505 s. None was replaced, and no command was given.
That is less often than every two minutes, since we waited in vain for full redundancy. The pair was chosen among servers whose shards all had three holders.

**The job ended with the calm run's digest,** `8ebb19ace13731cf`. The first loss stalled it for 4 s, the double loss for 9, and the fourth for 8.

Two more jobs ran on 16 of the hosts, with the outside audit's trainer and checker. One was in windows, and one had a round in every step. Their tables count each writer's updates, so that every answer can be judged.

| Job | Losses in its time | Calls and rows judged | Refuted | Longest call |
|---|--:|--:|--:|--:|
| In windows | 3 | 16,432; 1.8 million | Nothing | 6.8 s |
| A round in every step | 4 | 16,707; 2.4 million | Nothing | 10.1 s |

The checks are of promises 1 to 7. The checker caught a count that we changed by hand. All lookups and the final rows of both jobs had the bits of a calm run on one other machine, which is promise 10. The large job's own calls were not recorded.

**The speed is far from 95%.** The whole run took 1.4 times as long as the calm one with two copies, and it was that much slower before the first loss too. We have no calm run with archives on these machines, so the losses' share is not known.

**The cluster lacked a holder of some shard for the last ten minutes.** The first loss was mended in 55 s, with shards of some 350 MB. After the double loss the median shard took 34 s and the last 196, and after the fourth 59 and 169.
The cause is [the rule for slow servers](slow-servers.md). It gave 19 verdicts in this run, and 14 in each of the calm ones, also under `6778d184`. Most take a holder from some fifteen shards before a new one has their rows, and so cost as much as a dead server.
The disks that it named had mean syncs of 11 to 730 ms, against 3 to 7 for the rest, so the verdicts were not false. But the slowness passed from one machine to the next, and the rebuilds' own writes may have caused the next verdict. We had no run without the rule, so we cannot say whether it helped the speed.

**That rule should change,** and we saw this too late to do so safely. A cluster that tolerates two losses should relieve a server by learners, which keep every holder, and should not begin while a shard still lacks one.

## What it cost

547 core-hours: 116 for the runs whose reports we lost, 30 for PyTorch, and 401 for the last two questions.
