# Every measurement of speed up to version 0.2

**What to expect.** With default settings, the jobs on this page reach the loss of synchronous training to within 0.05% where that was measured, and a synchronous job of several hosts gives the same loss in every run.
Other data cost up to 0.1%: see [tuning](../../docs/guide/tuning.md).
embank is 1.7 to 2.1 times as fast as sharding the table over the trainers where their links have 250 Mbit/s, and 1.06 to 1.2 times at 1 Gbit/s or with no cap. With `slack=0` and 32-bit rows, that simpler system is faster.
embank adds 10 to 12 ms to a step of 8,192 samples on fast links, so a model that takes 34 ms runs at three quarters of its speed.
These figures predate fixes that [add about 8 ms more](speed-after-the-fixes.md#after-the-later-fixes) to a step of the scoreboard's job.

*The earlier design* below is `9f143e4`, whose hosts each stepped their own copies of rows, and whose loss differed from run to run. Its hosts waited longer between steps, but on slow links it moved fewer bytes,
and was faster on three workloads of four. [The journal](host-step-measured.md) compares the two with the aims, most of which were missed.

Every figure here comes from real server and worker processes, and every run passed its check that each update was applied exactly once.
Unless said, embank is replicated, acknowledges after both disks have synced, and runs row-wise Adagrad on 64 floats with default
cache settings. Bytes are counted at the network interface, replication included. The runs are in `benchmarks/results/`.

`make bench CASE=name` repeats a measurement, and `CASE=help` lists them. A case measures the embank of the Python that runs it, so
`../old/.venv/bin/python benchmarks scoreboard` puts another checkout through the same job. Below the scoreboard, the workers are those of
`embank bench`, and have no barrier unless said.

To measure your own traffic, save it as NumPy files and pass `--trace`; `embank bench --help` has the format.

## The scoreboard

`make bench` trains the example's DeepFM under DDP: 16 ranks on 4 hosts, with 26 ids a sample, batch 512 and 64 floats, for 400 steps from a new table.
Each machine is a network namespace with cores of its own, and one link that is capped in both directions. On 32 cores a host has 6, and each of 4 servers has 2.
All contenders run [one loop](../../benchmarks/ddp_job.py), on the same batches and from the same weights:

| Contender | What it is |
|---|---|
| Free rows | The same job with rows that cost nothing. Nobody can beat it |
| All-to-all | [The table sharded over the trainers](../../benchmarks/all_to_all.py), with 8-bit rows, no servers, no second copy and no log. It is synchronous, and has embank's cheap tricks: it removes duplicates, sends ids ahead, and moves rows during the all-reduce. It runs in one hop and in two, and the quicker is shown |
| embank | With the `compact` wire, a shared cache on each host, and two copies on disk |

| Line | Hosts' links | Servers' links | |
|---|--:|--:|---|
| `slow-servers` | 1 Gbit/s | 250 Mbit/s | |
| `250`, `1000`, `uncapped` | 250 Mbit/s, 1 Gbit/s, no cap | The same | embank has four machines more than all-to-all |
| `equal-250`, `equal-1000` | 250 Mbit/s, 1 Gbit/s | | Equal hardware: 8 ranks, with [the servers on their hosts](../../docs/operate/deployment.md#servers-on-the-trainers-hosts) |
| `exact` | 1 Gbit/s | 1 Gbit/s | `slack=0` against all-to-all, both with 32-bit rows |

Speeds are of the second half of the steps. The held-out loss comes from the same run, and is given over that of 32-bit all-to-all, which the tests hold equal to
plain PyTorch on the joint batch and to the real TorchRec. Every contender averages its dense gradients in 16 bits by [four direct exchanges](../../benchmarks/all_reduce.py),
because Gloo's slower ring would hide the time that rows take. `ARGS="--model dlrm"` and `ARGS="--workload longtail"`, which has 200 ids in bags, change the job.
With bags the rival fetches distinct rows, where TorchRec would pool them at their owners. The links have no delay, and there is no GPU.

These are of `9106b23`, on a 32-core virtual machine that ran nothing else, by `make bench ARGS="--steps 140 --heldout 65536"`. That is shorter than the default, so the rows are younger.
Figures are medians and ranges of three turns. With 16 ranks the rivals ran only in the first two, except for 32-bit all-to-all with no cap. The last column compares runs of the same turn, because the machine's own speed varied:
free rows took 32 to 37 ms, and embank's third turn was its quickest.

| Line | Step, ms | Loss | Free rows, ms | All-to-all, ms | Speed over all-to-all |
|---|--:|--:|--:|--:|--:|
| `slow-servers` | 47.9 (41.3 to 48.7) | -0.003% | 33.4, 34.6 | 54.1, 55.6 | 1.11, 1.16 |
| `250` | 43.8 (42.5 to 48.5) | -0.003% | 37.3, 37.3 | 94.5, 100.9 | 2.16, 2.08 |
| `1000` | 43.8 (42.5 to 46.4) | -0.003% | 33.4, 34.6 | 54.1, 55.6 | 1.23, 1.20 |
| `uncapped` | 41.8 (40.7 to 47.2) | -0.003% | 32.3, 36.0 | 47.5 (45.1 to 51.4) | 1.11 (1.09 to 1.14) |
| `equal-250` | 36.7 (35.7 to 39.2) | -0.004% | | 64.3 (61.4 to 64.6) | 1.72 (1.64 to 1.76) |
| `equal-1000` | 36.0 (32.3 to 37.1) | -0.004% | | 38.1 (34.7 to 38.3) | 1.06 (1.03 to 1.08) |
| `exact` | 130 (126 to 136) | +0.001% | | 91.9, 96.4 | 0.71, 0.71 |

All-to-all's loss is within 0.005% too. With 16 ranks a sample costs 694 bytes on all links, against 896 for all-to-all in two hops and 1,197 in one. On another machine of the same kind, the earlier design took 48 to 55 ms
in the first four lines and 40 and 37 in the next two. It cost about 620 bytes, and its loss lay between -0.20% and +0.21%. DLRM and bags of 200 ids have not been measured on this design.

## Native workers on capped links

`make bench CASE=native` measures samples a second on a limited network, and the held-out log loss of the same runs. 64 workers on 8 hosts train a
factorisation machine against 4 servers, at batch 512 and 64 floats, from a new table, with logs on a RAM disk. Every host and server has
its own link of 250 Mbit/s. The workers meet at a barrier in every step, as under DDP. The learning rate is the best one for synchronous
training in one process, which is the reference for the loss.

| Workload | Ids a sample | Drawn from |
|---|--:|---|
| `clicks` | 26 | Fields of the sizes of Criteo's, each Zipf(1.1) |
| `shop` | 14 | Users who come in visits, items, their attributes and crosses |
| `standin` | 26 | One Zipf(1.02) over 200 million rows |
| `longtail` | 200 | One Zipf(0.993) over 30 billion keys |

All are generated, and labelled by a hidden model. The peer is a
[parameter server on PyTorch's RPC](../../benchmarks/python/embank_bench/torch_rpc.py) with the same batches, deduplication, optimizer and
8-bit rows, and no cache, replica or log. It fetches four batches ahead in order to fill its links. Nobody would train like that, so its loss is not shown:
a synchronous server with 8-bit rows loses nothing.

These are medians and ranges of three runs of `9106b23` with seed 0, which alternated with the earlier design's on a 32-core virtual machine that ran nothing else. They are shorter than the default, as in
`make bench CASE=native ARGS="clicks --arms embank --flags='--steps 260'"`. Speeds are in thousands of samples a second. The peer's are from single earlier runs, at `c4be48c`.

| Workload | Steps | Speed | Loss over synchronous | Bytes a sample | Links used | Rows peeked | The earlier design | The peer, and if its links were full |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `clicks` | 260 | 379 (368 to 382) | -0.04% | 403 | 78% | 20% | 349 (334 to 356) | 123, 159 |
| `shop` | 220 | 356 (346 to 370) | +0.00% | 413 | 80% | 23% | 405 (389 to 410) | 137, 217 |
| `standin` | 90 | 137 (134 to 139) | +0.01% | 893 | 69% | 18% | 148 (147 to 149) | 75, 91 |
| `longtail` | 10 | 14.0 (13.3 to 15.0) | not measured | 6,165 | 61% | 19% | 15.6 (12.7 to 16.0) | 9.7, 12 |

On `longtail` the loss was 0.66759, and the earlier design's 0.66723 to 0.66762.
A *peeked* row is one that a host must ask for between two steps, while its workers wait. These tables are new and the runs short, so few rows have earned a lease.

## A host's step

`make bench CASE=host` times one host of four workers, with a sleep in place of a model on a GPU, and no cap on the network. *The wait* is the median time from the last worker's gradients until all
have their next rows. The figures are medians and ranges of three runs of `efe876e`, on 12 cores of a quiet 32-core virtual machine. The lone worker shares two cores with its servers.
Each held-out loss equals the earlier design's to within 0.02%.

| Workload, batch, model | Wait, ms | The earlier design | Host's CPU for an id, ns | The earlier design |
|---|--:|--:|--:|--:|
| `standin`, 512, 15 ms | 5.4 (5.1 to 5.6) | 11.2 (9.6 to 11.2) | 684 (664 to 709) | 862 (783 to 892) |
| `clicks`, 512, 15 ms | 4.1 (3.9 to 4.2) | 6.3 (5.9 to 7.3) | 392 (379 to 401) | 446 (445 to 523) |
| `standin`, 2,048, 30 ms | 17.0 (17.0 to 17.2) | 28.5 (24.5 to 30.0) | 596 (580 to 682) | 701 (634 to 747) |
| `clicks`, 2,048, 30 ms | 10.1 (9.9 to 10.2) | 14.7 (14.6 to 18.2) | 259 (253 to 261) | 343 (334 to 412) |
| `longtail`, 512, 60 ms | 29 (25 to 30) | 65 (52 to 73) | 735 (733 to 744) | 919 (787 to 945) |
| `clicks`, 128, a lone worker, no model | 2.7 (2.6 to 2.9) | 1.9 (1.9 to 2.0) | 521 (490 to 572) | 419 (405 to 424) |

Small batches cost more than they did: 64 hosts of one worker at batch 32 take 5,650 ns of CPU for an id, where the earlier design took 2,640.

**A converted model.** At `efe876e`, a converted DLRM's step on the CPU takes this many times the original's, for the same loss to six digits. These are medians and ranges of three runs of
`make bench CASE=convert ARGS="--tables 400 --prefetch 2 --steps 8"` and the like, with 24 steps for 26 tables. The four cases ran side by side, on 8 cores each.

| Tables | No prefetch | Two steps ahead |
|--:|--:|--:|
| 26 | 1.06 (0.97 to 1.06) | 1.01 (1.00 to 1.07) |
| 400 | 1.10 (1.02 to 1.11) | 0.99 (0.97 to 1.02) |

## Where the network is no limit

Here 8 workers train against 4 servers with no cap on the links, and with logs on a RAM disk. The figures are medians and ranges of three alternating runs of `efe876e`, on a quiet 32-core virtual machine.
Speeds are in thousands of samples a second. Where bytes are free, `int8` is quicker than `compact`, and its loss was the same to within 0.01%.

| Workload, steps | The 8-bit peer | `compact` | Over the peer | `int8` | Over the peer |
|---|--:|--:|--:|--:|--:|
| `clicks`, 500 | 209 (193 to 232) | 365 (359 to 376) | 1.74 | 412 (408 to 460) | 1.97 |
| `standin`, 300 | 212 (205 to 212) | 230 (213 to 234) | 1.08 | 267 (251 to 281) | 1.26 |

    embank bench --workload clicks --steps 500 --servers 4 --workers 8 --barrier --warmup 50% --heldout 10k \
        --data /dev/shm --no-memory-check --hosts 2 --wire compact

For the peer, give `--peer torch-rpc --wire int8` in place of the last two flags.

**The rest of this section, and the next, are of the earlier design or older ones,** and have not been measured again.

`make bench CASE=uncapped` times the data path alone, with no model. The figures are medians and ranges of three alternating rounds at `248659a`,
on a 32-core virtual machine that ran nothing else. The peer then ran plain SGD on a dense tensor, which took less CPU than today's peer does.

The job is `standin`, 2 servers and 4 workers on 10 cores, steps 1,000 to 2,000.

| | Thousand samples/s | Over the peer | Over no cache | CPU-us a sample: servers, workers |
|---|--:|--:|--:|--:|
| The peer | 218 | | | 17.3, 11.6 |
| `f32` | 183 | 0.86 (0.80 to 0.99) | 1.30 (1.22 to 1.35) | 27.8, 19.8 |
| `int8` | 251 | 1.14 (1.12 to 1.17) | 1.08 (1.02 to 1.21) | 16.7, 15.6 |
| `int8`, logs on a real disk | 219 | 1.01 (0.96 to 1.01) | | 20.1, 16.8 |
| The same with `--durability memory` | 229 | 1.07 (0.97 to 1.13) | | 18.0, 17.1 |

The cache never made it slower. The other aims here were **missed**, and by far: twice the peer's speed, half its servers' CPU and no more
than its workers'. Where the network is free, embank is about as fast as the peer while it keeps two durable copies, and no faster. The limit is
the worker's own thread. [worker-speed](worker-speed.md) and
[server](server.md) list what was tried.

Acknowledging from memory gained 6% on a real disk, with a range from -5% to +17%. That is no reason to give up a power cut's safety, so
`disk` is the default.

**Waiting.** With a model step as long as an uncached fetch (9.8 ms), prefetch, and half of peak load, a lookup takes 1.6 ms, and all of a step's
calls 6.0 ms, mostly the client's own work. The aim of a tenth of the step is **missed** on either count. The p99 of all calls, 9.1 ms, is within
one step in each run, as aimed.

**Against [the baseline commit](baseline.md)**, measured on another such machine: `standin` on 10 cores went from 163 to 183 thousand samples/s,
and its p99 wait from 24 to 20 ms. Capped `clicks` *fell* from 542 to 401, because the rules that [keep the model's quality](quality.md) move more rows
while they are young.

## Rows moved

For each id looked up, with 16 workers, a new table and default settings. One run each.

| Workload, steps measured | Distinct | Pulled | Pushed | Aim for each |
|---|--:|--:|--:|--:|
| `clicks`, 1,500 to 3,000 | 0.343 | 0.085 | 0.097 | 0.10, met |
| `standin`, 1,500 to 3,000 | 0.614 | 0.306 | 0.348 | 0.38, met |
| `longtail`, 60 to 120 | 0.676 | 0.546 | 0.589 | the floor for any cache is 0.455 |

To fit in memory, the last two had narrow rows, with the budgets and the cache's row count of 64 floats;
[worker-speed](worker-speed.md) has the commands.

## Three failures that show only at scale

`make bench CASE=scale` provokes each with 500 worker processes and rows of 4 floats, beside a control in which it does happen. The storm and the flushes are
synchronous jobs, and the stragglers' job runs freely. One run each, of `0b39f17`, when the default `slack` was 0.025.

| Failure | Figure | Workers | Aim | Measured | Control |
|---|---|--:|--:|--:|--:|
| Hot-row storm | How often 10,000 rows that are in every batch move, after 2,000 steps, against no cache: separate caches | 20 | 0.25 | **0.257, missed** | 1.00 with no cache |
| | The same, with ten workers sharing each cache | 20 | 0.25 | **0.063** | |
| | Frames to each server in a step | 2, 20 | no growth | 4.0 at both | |
| Synchronised flushes | A shard's busiest step over its median, when all hosts start together and every row has the longest lease | 500 | 1.25 | **1.06** | 4.91 with all rows in one phase |
| | The step with most pulls over the median, across a failover | 500 | 1.25 | **1.01** | 1.36 if copies are forgotten |
| Slow and dead workers | The others' p99 wait when a tenth are paused and a tenth killed, over an undisturbed run's | 500 | 1.20 | **0.90** (249 ms) | 106 with a barrier |

**The storm of 10,000 rows was not run at 500 workers.** It ran on one machine, a few commits earlier. Under today's rule for leases and its default `slack` (`a44fd17`), ten workers with separate caches gave **0.13**.
**A young table misses the aim,** and the script's line for steps 300 to 360 fails: it gave 0.33 with 500 workers and 1,000 hot rows, which gave 0.125 after 2,000 steps.
[Rows earn their leases](young-storm.md) with the root of their age, so the aim is met from about step 600.

The others ran on 58 of the machines below, with the script's flags given by hand, and the flushes with `--step-ms 250`. The flushes and the two runs with a barrier shared their hosts. They begin with empty caches, as a resumed job does, but no checkpoint was restored.
The version check covers the paused workers' updates exactly.

The stragglers' ratio is under 1, probably because the killed workers' load is gone. But the undisturbed wait is long: 500 free-running hosts waited 175 ms on average beside a model of 200 ms,
and the same hosts with a barrier 92 ms. We have not found out why. With 64 workers on one machine the median ratio of six pairs was 1.06, and they lay between 0.86 and 1.25.

## A thousand processes

120 servers and 880 workers trained `standin` on 116 virtual machines, as one synchronous job at batch 2,048, with all 200 million rows written,
replicated and on disk. The servers shared 60 machines of 4 cores, the workers were 55 hosts of 6, and one more ran the coordinator and the collector.
Their network is a tunnel that runs on those same cores, and the machines differ in speed and over time. Each figure is a single run with 480 shards, of `0b39f17` with the `compact` wire,
five cache threads and a `slack` of 0.025, or on the same machines of `9f143e4`, the last commit before rounds, with `int8`. The rule for leases has changed since. Every run that ended passed the check that each update is applied exactly once.

| Five minutes | Million samples/s | Slowest and quickest 10 s | Wait in ms: p50, p99 | Rows pulled, pushed for each id | Bytes a sample | Hosts, servers busy | Held-out log loss |
|---|--:|--:|--:|--:|--:|--:|--:|
| `0b39f17` | **4.61** | 4.1, 4.9 | 355, 575 | 0.398, 0.398 | 701 | 54%, 58% | 0.4308 after 1,505 M samples |
| `9f143e4` | 3.03 | 2.0, 4.1 | 559, 1,072 | 0.333, 0.346 | 1,450 | 36%, 51% | 0.4345 after 982 M |

Bytes are those between hosts and servers, and a wait includes that for the other workers at the barrier. The losses are after equal times, not equal numbers of samples.
**The ratio depends on the machines.** On an earlier set, whose processors were 1.5 times as quick, `9f143e4` did 5.3 million, and the first version of rounds 3.5. This version has not run on those.

| Aim | `0b39f17` | `9f143e4` | |
|---|---|---|---|
| Twice the speed of `9f143e4`, and in the end 9 M | 1.52 times | | **missed** |
| Rows pulled and rows pushed each under half of the ids | 0.398 each. Removing a host's duplicates alone gives 0.404, so leases saved little in these 835 steps | 0.333, 0.346 | met |
| Speed for each server at 120 servers, at least 0.7 of that at 16 | 0.87: 37.9 thousand samples/s against 43.8 (39.6 to 46.2) | 0.87: 23.7 against 27.2 | met |
| Paced at 3 M samples/s, a p99 wait of at most a quarter of the step | 343 ms of 570, or 0.60, at 3.16 M | No headroom | **missed** |
| A machine with two servers destroyed at that pace: no stall over 1.5 s, and the digest of a calm run | The longest wait was 1.2 s, and the digests were equal. Fully redundant within 17 s | | met |
| No wait over 2 s and no live server declared dead, in either kind of job | None on uncapped links, in eleven minutes of synchronous training and 40 s of free-running | Up to 12.8 s when free | met |
| Free-running hosts | 3.14 M over 37 s, with a longest wait of 0.9 s | 1.14 M | |
| Servers' machines capped at 250 Mbit/s: links well used | 1.38 M, with links **51%** used and no request repeated after the first steps. The first step waited 5.1 s | Under 0.4 M after 30 s, with 29,000 repeats. Stopped there | **missed** |
| The same cap: 880 free workers with no cache must not collapse into repeats | 1.17 M, with links 63% used. 54,000 of 22 million requests were repeats, fewer as the run went on. Waits reached 3.1 s | Not repeated. It once made 493,000 | partly |

Speeds for each server are of seconds 5 to 24. Those at 16 servers are the median of three groups of machines, with 112 workers and a table that was not filled. The capped runs had 118 servers, and lasted 25 s.

**What a step waits for.** [`embank top`](../../docs/operate/runbook.md#whom-a-job-waits-for) showed that a round spends about 60 ms between the quickest and the slowest host's first parts, 120 ms until the last parts have come, and 50 ms in its commit.
The three hosts that it charged most were the three whose cores the hypervisor took away most. A shard's work on a round is done by one thread, so **give each server four shards**:
one gave 2.8 million samples/s in a short run, two 4.0, four 4.6 and eight 4.2. [The journal](scale.md#shorter-rounds-on-116-machines) has those runs, and the earlier ones.

To repeat it, [start a cluster](../../docs/operate/deployment.md) of 120 servers, each with `--threads 2`, and with the default of 480 shards. Then:

    # on one machine, which collects the figures
    embank bench --cluster COORDINATOR:PORT --listen 0.0.0.0:7100 --insecure --json --workload standin --fill --slack 0.025 \
        --workers 880 --hosts 55 --barrier --batch 2048 --heldout 200k --cache-threads 5 --seconds 325 --warmup 7%
    # on each of 55 others
    embank bench --join COLLECTOR:7100 --workers 16

The paced run took `--steps 60 --warmup 20 --step-ms 190` in place of the last two flags, and the digests `--steps 80`. Without `--barrier` the hosts run freely.
At `9f143e4`, give `--wire int8` in place of `--slack` and `--cache-threads`.

## Sizing a cluster for 30 billion rows

**This is an extrapolation** from the five-minute run above, to a table 150 times larger: Marigold's, with 120 servers and 500 workers
at batch 512. It uses these costs, with the `compact` wire and 64 floats, on machines that were slow:

| Cost | |
|---|--:|
| Servers' CPU for a row pulled or pushed, both copies and frames included | 1.0 us |
| A host's CPU for an id, without the model | 1.0 us |
| Network: a pushed row with its share of forecasts and requests, and its copy to the backup | 34 + 33 bytes |
| Network: a pulled row | 34 bytes |
| Memory for a copy of a row | 327 bytes |
| Disk writes for a pushed row, on both servers | 450 bytes |

The run itself wrote only 130 bytes to disk for a pushed row, but in its small shards a row changes many times between two saves. So we keep the higher cost that was
[measured with `int8` and without rounds](../../docs/internals/storage.md#what-it-costs). Rows moved for each id are not measured at this size either. The table counts on no saving from leases or from workers
that share a host, which leaves 0.76 rows each way at 26 ids a sample, and 0.68 at 200.

| For each server | 3 M samples/s, 26 ids | 3 M, 200 ids | 9 M, 200 ids |
|---|--:|--:|--:|
| Memory | 164 GB | 164 GB | 164 GB |
| Busy cores | 1.0 | 6.8 | 20 |
| Shards | 5 | 34 | 100 |
| Link, each way | 0.27 Gbit/s | 1.8 Gbit/s | 5.5 Gbit/s |
| Disk writes | 220 MB/s | 1,500 MB/s | 4,600 MB/s |
| Busy cores for each *worker's* client | 0.2 | 1.2 | 3.7 |

So the links suffice: 1 Gbit/s at 26 ids, and 10 at 200, though the last column needs a little more than the half of a link that the capped run could use. **These are costs, and no promise of that speed.**
A round must fit in a step, which here lasts 85 ms at 3 M samples/s. Above, rounds set the pace while a server had 0.2 busy cores for each of its shards, and its machine was 58% busy. The count of shards
follows from the first, and you should allow twice the busy cores. Nothing like 34 shards a server has been run: at eight, the hosts' cost for each shard already showed. At 200 ids the disks
take over 100 TB a day, which wears out most drives within months; `--durability memory` does not change that, since it writes the same log, only later.
