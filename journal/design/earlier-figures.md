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
