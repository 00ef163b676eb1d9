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
