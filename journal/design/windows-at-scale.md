# Windows at scale, again

## The questions

[The first run](where-the-time-goes.md) found windows slower than a round in every step, because of 16,384 hot rows and of lookups that waited for news. Both have been worked on since, and the default depends on the result.
32 cores cannot answer these, since 496 workers would queue for them, and loopback has neither a link's delay nor its rate.

1. **Do windows now win on the main job?** It has 496 native workers on 62 hosts, batch 512, a model of 43 ms, 200 million keys and two copies. Short runs alternate three times with `6778d184` and free rows.
   If they win, one run with the real ramp goes past step 2,048. The mark is 0.85 of the speed with free rows, and at most half of `6778d184`'s time beyond them.
2. **What does the third holder cost there, and what happens when servers are destroyed under it?** The marks are no loss, a calm run's bits and 95% of the speed.
3. **Is DeepFM on 256 PyTorch ranks twice as quick as all-to-all,** and what does the hot rows' all-reduce cost it?

The first two need 62 hosts of 8 cores, 30 servers of 4 and a coordinator, for about 25 minutes. The third needs 32 hosts and 15 servers, for about ten.

## The machines

They were virtual, with a tunnel for a network and a round trip of at least 2 ms. They got worse during the runs: with free rows a step took 80 ms at first, and 88 to 97 later.
A host's own programs and kernel used under one core, while strangers took up to 2.7 cores from the unluckiest. So a step mostly waits for threads to be woken. Compare only within one table.

## 1. Native workers: windows win, and the mark is missed

Ours is `d7a4b392`, which has the cap of 1,024 hot rows and the cure for stalls on news, but not the earned stride. Each run had a new table. All passed their count of updates, and equal settings gave equal digests.
The runs in windows skip the ramp and time steps 40 to 120. The others time steps 40 to 80.

| ms a step | First | Second | Third |
|---|--:|--:|--:|
| Free rows | 80 | 88 | 97 |
| `6778d184` | 183 | 270 | 294 |
| Ours at stride 4 | 171 | 146 | 157 |
| Speed over free rows (mark: 0.85) | **0.47** | **0.60** | **0.62** |
| Time beyond free rows, over `6778d184`'s (mark: 0.5) | **0.88** | 0.32 | 0.30 |

With a round in every step, ours took 305 ms in one run after the second, with `6778d184`'s digest. In [the first runs](where-the-time-goes.md) windows had been slower than that path.

The marks are for steps after 2,048, and one run went there with the real ramp. It applied 9.3 billion updates to 198 million rows. `6778d184` did not run so far.

| Steps | Stride | ms a step |
|---|--:|--:|
| 50 to 500 | None | 253 |
| 540 to 1,020 | 2 | 201 |
| 1,040 to 2,048 | 4 | 206 |
| 2,048 to 2,300 | 4 | **249, which is 0.38 of the speed of free rows** |

Its better stretches had 125 to 145 ms. In the last steps a worker's median wait was 128 ms, and its longest 4.4 s. We had expected an older table to be quicker, but leases still saved only a fifth of the rows.

**What the slow steps waited for.** These are single runs after the long one. We took no trace of system calls this time, so the causes are inferred.

| Control, with no ramp | ms a step | Over free rows, ms | What it suggests |
|---|--:|--:|---|
| Batch 32, with the same 1,080 hot rows | 129 | 35 | The hot rows' sum, in 18 hops on each of eight workers, and the work that does not depend on the batch |
| Stride 8 | 176 | 82 | More time for the servers does not help |
| A model of 200 ms | 343 | 93 | Nor does a longer step, in which the mean lookup took 6 ms |

So in a usual step the servers are not the bound, and we added none. It is the sum and the hosts' own work between two steps, each of which ends with the slowest of 62 hosts.
The long stalls are the servers'. The rule for [slow servers](slow-servers.md) acted 14 times in the long run, ten of them for a disk, and the two longest stalls came with such verdicts. It moved some 270 copies in all runs together.
Whether those moves helped, or caused the next verdict, is not known.

## 2. The third holder: nothing lost, and the same bits

The same job ran for 500 steps with no ramp, on a cluster with `--tolerate 2` and archives. It made 152 million rows.

| Run | ms a step | Longest wait | Digest |
|---|--:|--:|---|
| Calm | 172 | 0.8 s | `0cb4c4646b22cbdd` |
| Three servers destroyed | 195 | 2.4 s | The same, and all 2.0 billion updates applied once |

| Loss | Stall | Three holders again after |
|---|--:|--:|
| One server, 20 s into the run | About 1 s, and then the calm run's pace | 25 s |
| 36 s later, two servers that had both full copies of a shard, 0.6 s apart | Under 2.4 s, and then half the pace for some 20 s | 47 s, as the job ended |

No command was needed. This is three losses in 100 s, and not the mark's one in every two minutes. The calm run cannot be told from those with two copies, given the machines' drift.
Clients' calls were not recorded, so the check is the digest and the counts.

## 3. PyTorch: missed

DeepFM ran on 32 hosts of 8 ranks and 8 cores, each with a server and a cap of 1 Gbit/s, and with two copies. The code is a few commits before `615a068f`, on PyTorch 2.13 and Gloo. Runs have 50 steps, of which the last 25 are timed.
Setting up took longer than we had allowed, so only five of eleven runs ended.

| Rows | ms a step | Of it in `backward()` | In `step()` | Over all-to-all (mark: 2.0) |
|---|--:|--:|--:|--:|
| Free | 334 | 321 | 1 | |
| All-to-all in two hops | 613, 448 | 512, 373 | 1 | |
| Ours, with a round in every step | 361 | 329 | 10 | **1.24 to 1.70** |
| Ours at stride 4, with no ramp and 1,024 hot rows | 539 | 345 | **170** | **0.83 to 1.14** |

DDP's own all-reduce takes 320 ms here, which bounds anyone below the mark, and hides a round. **The hot rows' sum cannot hide behind it, and added 160 ms.** That includes the wait for ranks that leave DDP's ring later.
On such a job windows lose. Starting the sum during `backward()`, or sending it in DDP's last bucket, might mend that. NCCL on a quick fabric may behave quite differently.

## What it cost

330 core-hours. About 78 of them were wasted: the first cluster stood idle for nearly eight minutes after its last run, before we gave it back.
