# Earlier figures

The page on performance held these, and the final code did not repeat them. Each names its commit.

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

These are medians and ranges of three runs of `9106b23`, on a quiet 32-core virtual machine, as in
`make bench CASE=native ARGS="clicks --arms embank --flags='--steps 260'"`. Speeds are in thousands of samples a second. The peer's are from single runs at `c4be48c`.

| Workload | Steps | Speed | Loss over synchronous | Bytes a sample | Links used | The peer, and if its links were full |
|---|--:|--:|--:|--:|--:|--:|
| `clicks` | 260 | 379 (368 to 382) | -0.04% | 403 | 78% | 123, 159 |
| `shop` | 220 | 356 (346 to 370) | +0.00% | 413 | 80% | 137, 217 |
| `standin` | 90 | 137 (134 to 139) | +0.01% | 893 | 69% | 75, 91 |
| `longtail` | 10 | 14.0 (13.3 to 15.0) | not measured | 6,165 | 61% | 9.7, 12 |

With no cap on the links, embank has [1.1 to 2 times the peer's speed](performance-of-0.2.md#where-the-network-is-no-limit), and `wire="int8"` is about 15% quicker than `compact`.
The journal also has [a host's wait between steps](performance-of-0.2.md#a-hosts-step), and [hot rows, flushes and stragglers at 500 workers](performance-of-0.2.md#three-failures-that-show-only-at-scale).

## Losing hosts

At `3e81a922`, DeepFM trained under torchft on 8 hosts of 2 trainers. Each of these ran once, on 10 or 12 cores of a 32-core machine.

`make bench CASE=churn` plays 201 events, with timeouts of 2 s. Every living trainer's count of updates was exact, no trainer crashed, and held-out log loss
was 0.034% above a calm run's. The 15 killed hosts lost 94,488 row updates, and `updates_abandoned` said 88,357.

| Event | Times | The job's stall, s: median (range) |
|---|--:|--:|
| A host joins, thaws or reconnects | 78 | 0.15 (0.13 to 0.56) |
| A server is killed | 22 | 0.21 (0.07 to 0.88) |
| A host leaves on notice | 15 | 1.15 (1.11 to 1.20) |
| A host is killed | 15 | 2.19 (1.09 to 2.23) |
| A host freezes | 13 | 2.20 (1.09 to 2.22) |
| A host is cut off | 19 | 2.21 (2.19 to 2.28) |
| A host is cut off from the servers alone | 16 | 4.23 (4.15 to 6.23) |

The aim is 4.5 s. The cause of the last row's worst is fixed, and the longest of 19 such cuts on 3 hosts then took 4.3 s.

With 64 native hosts on a young table, `make bench CASE=regroup ARGS="young --every 40"` put a regroup at 1.1 steps' time, and 1.4 at most.
That was a `dev` build on a busy machine, whose steps took 366 ms. There too, `make bench CASE=elastic ARGS="--steps 2500"` killed ten hosts under `torchrun`.
Log loss was 0.019% above a calm run's. In a run of 700 steps and six kills with today's example, it was 0.068% above, and survivors exited within 0.8 s.

`make bench CASE=steady ARGS="--batch 256 --calm-seconds 15"` loses a server or a host every two minutes, on 20 million rows. Over its first ten minutes the job kept
99% of the 47,000 samples a second that it had before. In the last 100 s it fell to 30%, and stayed there once all was whole, so the whole run kept 89%. The virtual machine was short of its CPUs by then,
but that is not proved to be the cause. So the aim of 95% over twelve minutes is still unconfirmed.

# From the page of release 0.4

These are of `9afc272a` or thereabouts, and [its measurements](final-measurements.md) have the runs. The figures for windows and for the daily recipes are later, but not of the last code.

## CPU and waits

From a host's gradients to its next rows takes 7.0 ms on a new table, and 5.5 ms on a mature one. A killed server stalls a job for 173 ms. **The last two miss our aims.** `CASE=waits` repeats them.
The journal has the CPU of [servers](a-servers-cpu.md) and [hosts](lanes-in-windows.md).

[Windows](../../docs/guide/jobs.md#training-in-windows) hide delay. With a model of 43 ms and servers 20 ms away, a step takes 47 ms at stride 4, in place of 70. A server's death costs a wait of 8 ms, in place of 132.
[The journal](long-rounds-measured.md) has the runs, and `CASE=delay` has such trials.

## What leases save and cost

A host first removes its duplicate ids. Leases then let it keep a row for several steps, and rows earn longer leases as they age. Each saving below is that of leases alone:
a host's distinct rows, pulled and pushed once a step, over the rows that did move. Sharing a cache adds to it, and is not counted here.

Native workers train a factorisation machine with rows of 16 floats, on generated clicks. The loss is held out, and given over that of synchronous training at its best rate.

`CASE=grown` trains for 40,000 steps on 64 hosts with batches of 64. Every id gives way to a new one once in 100 million samples. `visits` adds returning users, bursts and drifting weights. Each ran on one seed.

| Workload | Saving in steps 100 to 200 | In the last 2,000 (aim: 1.5) | Loss (aim: 0.05%) | Removing duplicates saves another |
|---|--:|--:|--:|--:|
| `clicks` | 1.06 | 2.18 | +0.000% | 1.84 |
| `visits` | 1.07 | 2.40 | **+0.056%** | 1.89 |

In shorter jobs on 125 hosts (`CASE=quality ARGS="'^[a-z]+, 125 hosts'"`), `clicks` saved 1.68 times in 2,000 steps, for 0.023% of loss. Three workloads of under 400 steps saved 1.01 to 1.04, for at most 0.013%.

## Failures

`CASE=scale ARGS="flushes stragglers"` provokes three failures on 500 workers with rows of 4 floats. Each ran once, beside a control in which the failure does occur.

When all hosts start together, a shard's busiest step is 1.06 times its median (control: 4.94), and the most pulls across a failover are 1.01 times theirs (1.32).
With a tenth of free-running workers paused and a tenth killed, the 99th percentile wait is 0.84 of a calm run's (103).

`CASE=steady ARGS="--batch 256 --calm-seconds 15"` kills a server or a trainer host every two minutes, under torchft with 20 million rows. In one run of twelve minutes the job kept 98% of its speed, against an aim of 95%. Its longest stall was 2.2 s.

`CASE=ailing ARGS="calm --server-mb 100 --full-mbit 25"` fills the links for an hour, in which no shard should move. In one run on five cores of a busy machine, with the links 95% full, none did.

## Saves and serving

`CASE=saves` saves 2 million rows in the background. In one run, a save stalled the job for 1.8 and **2.2** steps (aim: 2), or 5.6 and 6.5 with a drain (aim: 10). During uploads it kept **94%** to 100% of its speed (aim: 95%).

`CASE=versions ARGS="--versions-in /dev/shm"` serves 10 million rows from four readers, with a new version every second. At 400 calls a second, 2,600 ids took 3.4 to 3.7 ms at the median in three runs,
and **6.8 to 7.4 ms** at the 99th percentile (aim: 5). The publishing job kept 74% to 93% of its speed.

`CASE=daily ARGS="--seed 7 --samples 20000 2000000 --rows 20000 10000000"` times [the daily recipes](../../docs/guide/daily.md). In one run of a development build on a busy machine, the example's reader took 58,000 to 86,000 samples a second from text on one core (aim: 50,000), and 157,000 to 410,000 from Parquet.
`load_version` read 10 million rows of 64 values in 3.5 s on four cores, and a scan gave 5 million a second. A call with 26 ids took 0.1 ms from files, and 1 to 4 ms through `embank serve`.
