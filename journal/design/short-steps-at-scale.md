# Short steps on a hundred machines

## The questions

One machine has run a host at full rate, a server at full rate, and 250 hosts with tiny batches ([the figures](speed-of-the-flat-step.md)). It cannot run them
all at once, and its links have no delay. That leaves three questions, which `python benchmarks machines` asks.

1. **What sets the pace of a short step among many machines?** 62 hosts of 8 workers and 8 cores, at batch 512, with a model of 43 ms and ids from 100 billion keys,
   on 30 servers of 4 cores. The mark is a third of `ab2880d4`'s time beyond the model on the same machines, and the goal is a step of 51 ms.
2. **Does the real PyTorch job scale?** 256 ranks beside all-to-all on equal hardware. The mark is twice its speed at 250 Mbit/s for every two ranks.
3. **What does a lost machine cost at peak?** The stall, the updates abandoned, and the time to regain two copies.

The first needs 93 machines and 620 cores. The others fit in that cluster.

The first runs left two more, since they showed one chain of stages that all wait for real links.

4. **Does the chain shorten** if a round's rows go to the backup early, or with more lanes or shards?
5. **What is the step at the target's two servers for each host?** That takes 120 servers for a few minutes.

The last runs repeat questions 1 to 3 on the final code, since the second lacked a third run and the rival's other form, and the third a clean time of rebuilding. They add one:

6. **Is the stand-in of 1,000 processes twice as quick as under `ab2880d4`?** Its 200 million rows, twice over, do not fit one machine's memory. It needs 30 more servers' machines.

## The machines

They were virtual, and shared their processors with strangers. In most runs the unluckiest host lost 1.5 to 4 of its 8 cores, and the median one under 0.4.
Their network is a tunnel on those same cores. A round trip took 2 to 4 ms, and 4 MB took 21 ms on the median link and 40 on the slowest.
So alike runs differ by up to a third, and figures from different sets of machines cannot be compared.

The benchmark's barrier used to take a message from every worker. A host's workers now meet first, under both builds.

## 1. The pace: missed

Milliseconds a step, over steps 150 to 300 of a new table. Builds ran in turn, and every run passed its count of updates. Held-out loss was 0.46598, against 0.46594 under `ab2880d4`.

| Machines | `ab2880d4` | Ours | Time beyond the model, over `ab2880d4`'s (mark: 0.33) |
|---|--:|--:|--:|
| First set, at `a2aadd4d` | 164, 209 | 173, 175, 184 | **0.92** |
| Second set, at `de01b4ec` without early rows | 215, 221, 240 | 173, 175, 230 | **0.74** |
| The same with 120 servers, once | 209 | 166, and 171 with 120 shards | 0.74 |

**I expected the flat step to show here, and it hardly does.** With one table and 120 shards there was little fixed cost to remove. Nothing is saturated: a host keeps 1 of its 8 cores busy,
and a server 2.2 of 4. A step is one chain, and each link of it ends with its slowest machine. These are `top`'s means on the first set:

| Stage | ms | What moves |
|---|--:|---|
| First parts, from the quickest host to the slowest | 10 to 16 | 9,000 of a host's 65,000 rows |
| Peeks, and the last parts | 45 to 51 | 2 MB from each host, 4 MB into each server |
| Commit | 38 to 41 | Those 4 MB again. With `--durability memory` it took 32 |
| Applying, and answering reads | 35 | Some of this overlaps the stages above |
| The rest: answers, hosts' plans, the barrier, and the slowest shard's excess over the mean | about 40 | 1.2 MB to each host |

Three single runs take the step apart.

| Change | Step | What it shows |
|---|--:|---|
| Batch 1 | 82, and 115 once; `ab2880d4` 81 | **These machines cannot give 51 ms.** Some 7,400 tiny parts and the barrier cost 39 ms with no rows at all. The mark would allow about 100 |
| A model of 200 ms | 257 | Once the chain fits behind the model, a host waits 30 ms for its rows. The rest is the barrier |
| 3 million keys | 126 | New rows cost much: over a fifth of a server's CPU clears fresh pages, which is slow in these virtual machines |

The limits of this hardware are 95 ms for a server's CPU (380 ms a step on 4 cores, a quarter of it the tunnel's), and 80 ms for the slowest server's link.
So even a perfect pipeline would only just meet the mark.

## 4 and 5. What did not help

| Tried, on the second set | Step | Stage that it aimed at | Verdict |
|---|--:|--:|---|
| Rows go to the backup as their parts arrive, and the entry only refers to them (`23396f09`) | 178, 188, 197 | Commit: 31 to 39, then 21 to 24 | Removed. The stage shrank, but the step did not measurably, and it costs 200 lines and memory on each link |
| The same with 8 lanes in place of 4 | 199, 209 | Last parts: unchanged | The default stays |
| 120 servers | 166 | Commit 15, work 10, but last parts 61 | The servers were not the bound |
| On 119 servers, a last part's floats cross during the peek (`25104b99`) | 176, against 158 and 174 | Last parts: 60, against 62 | Not landed. Its other run failed, through my mistake below |

**My guess was that the servers' links set the pace, and 120 servers refuted it.** They took 40 ms out of the servers' stages, and 8 out of the step.
What stays is the wait for the slowest of 62 hosts, twice in each round and once more at the barrier, on machines where some host always lacks half its cores. That is inferred from the stages and the stolen time, and not traced.

The design that would change this lets the cold rows run one more round behind, so that a slow host has two steps in which to catch up. It needs ids three steps ahead, forecasts over two steps, and a new quality gate. It was not built.

## 2. The PyTorch job: missed

DeepFM on 52 hosts of 5 ranks and 8 cores, with a server on each, for 60 steps at `a2aadd4d`. All-to-all ran in two hops with 8-bit rows; one hop and the real TorchRec were not run.

| Links | Free rows | All-to-all | embank | Over all-to-all (mark: 2) | embank's own time in a rank's step |
|---|--:|--:|--:|--:|--:|
| 625 Mbit/s for each host | 125 | 270, 228 | 211, 168 | **1.28, 1.36** | 6.5, 10.1 |
| No cap | 119 | 284 | 208 | 1.37 | 8.0 |

It runs, and its loss is 0.07% below synchronous training's. But the cap made no difference, so this measures the tunnel's cost for each packet, and not a limited link.
The dense all-reduce alone takes 113 to 120 ms, which bounds anyone at 1.8 to 2.4 times all-to-all. embank's traffic then lengthens that all-reduce by 30 to 80 ms.

The map changed over 300 times in those runs, as shards left seven servers and came back. That looks like the rule for [slow servers](slow-servers.md), but the log did not say. It does now, and on the second set
it named one or two servers in 5 of 14 runs. Those machines may well have been slow. Whether relieving them helped is not known.

## 3. A lost machine

| Destroyed | In | Stall | Result |
|---|---|--:|---|
| A server with 8 GB of rows | The native job, first set | 1.06 s | The calm runs' digest. One of its 8 copies was rebuilt when the job ended, 15 s later |
| A server with about 4 GB | The same, second set | 1.18 s | The calm runs' digest. Two copies after 47 s, but by my mistake 90 spare servers joined midway |
| A trainer host | torchft, 62 hosts of 4 ranks, timeouts of 5 s | 7.3 s, where a step took 1.05 | No update was counted as abandoned. By step 52 no row has a lease, so none was held |
| A server with 0.2 GB | The same | No step took twice the usual | Two copies within 2.5 s |

That run also showed that `top` counted all hosts of a torchft job as one, which is fixed.

## The last runs

These are of `d0dd4807`, on a third set of machines, with the builds in turn. Every native run passed its count of updates.

| Question | `ab2880d4`, or the rival | Ours | Result |
|---|--:|--:|---|
| 1. A step, ms | 196, 243, 175 | 182, 165, 169 | **0.83** of the time beyond the model, by the medians |
| 2. At 625 Mbit/s, against two hops, ms | 355, 338, 538 | 196, 210, 279 | **1.82, 1.61 and 1.93** times. Free rows took 135 |
| 2. With no cap, once | 396 | 281 | 1.41 times |
| 6. Million samples a second | 5.02, 3.62, 3.55 | 5.26, 5.66, 4.35 | **1.05, 1.56 and 1.22** times |
| 6. On a fourth set, at `6a29b1d3`, with hosts of 6 cores | 2.33 | 3.99 | 1.71 times |

**All three marks stay missed.** I took the first pair of question 6, with its 1.71, for the gain. It was mostly the machines: the two builds' best runs differ by 13%.
Its job is `native --servers 60 --servers-a-machine 2 --workers 16` on 55 hosts, with `--rows 200M --fill --slack 0.025 --batch 2048 --step-ms 0 --steps 120 --warmup 25% --cache-threads 5`.
Both builds gave one digest. Hosts and servers were a third to half busy, so it too waits for the chain. The drain fell from 8.9 s to 1.2 s in the first pair.

Question 2's better ratio is no gain of ours, either: the rival was slower on these machines, and we were as before. The uncapped runs were no quicker, so again the cap was not the limit.
Our loss was 0.01% below synchronous training's. All-to-all in one hop came last, and had not ended when my limit of eight minutes for all nine runs did.

| Destroyed | In | Stall | Result |
|---|---|--:|---|
| A server with 5 GB | Question 1's job | 1.07 s | The calm digest. A slow server was relieved in the same second, so 16 copies were rebuilt. 10 were whole 32 s later, when the job ended |
| A machine of two servers, with 2 GB | Question 6's, on the fourth set | 2.8 s, where a step took 0.5 | The calm digest |
| A trainer host | torchft, 62 hosts of 4 ranks, timeouts of 5 s | 9.7 s, where a step took 1.4 | No update was counted as abandoned, on a table some 35 steps old |

So **the time to regain two copies still has no clean figure:** it is over half a minute for 5 GB on these links.
The rule for slow servers acted in 7 of our 11 runs whose logs I read, and left some shard rebuilding for up to four fifths of a run. Its verdicts often came in pairs with neighbouring ids, as two servers of one machine would.
Whether they helped is still unknown.

**A storm of hot rows.** 496 workers used the same 10,000 rows in every step, and others from 10,000 more. Over steps 300 to 600, 4,000 rows moved for each worker and step. The hot rows alone would be 20,000 with no cache.
Nearly all of that saving is the sharing among a host's eight workers: on so young a table 83% of rows are urgent, and leases saved 1.16 times.
