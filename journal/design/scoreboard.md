# The scoreboard

The number that matters is samples a second on a limited network, at unchanged model quality. Version 0.1 never
measured it. Its speed came from workers with no barrier, against a peer that sent 32-bit floats, and its quality
figure came from other runs at another learning rate. Three of its workloads had no labels at all.

`make bench` now takes speed and loss from the same runs. [Performance](performance-of-0.2.md#native-workers-on-capped-links) has the
table for version 0.1's rules, and [the last section](#version-02-on-a-quiet-machine) that for 0.2's. This entry tells how it was made fair, and where it is not yet.

## Labels that can catch a cheat

A loss means something only if cheating shows in it. We try two cheats: a cache with no bound, and a worker that drops
its first update of every row, which would save most of the pushes on flat traffic.

We expected the labels of `criteo` to catch both. They did not: **dropping those updates made the loss better**, by
0.27% (8 workers, 16 floats, 4 M samples, one seed). It took dropping each worker's first 16 updates of a row to raise it
by 0.15%. The same hidden model on `standin` and `longtail` gave +0.06% and -0.05%. When every row matters alike, the
hot rows set the best learning rate, and at that rate a rare row's first steps add as much noise as signal.

So the hidden models now give larger true weights to the rows that are rare but still learnable (ranks from 100, or 1,000,
to a million). The ids of `clicks` are those of `criteo`, and `--workload criteo` still gives the old labels.
`make bench-labels` gave these rises in held-out log loss over synchronous training, as the median and range of three
seeds, with 8 workers, 16 floats and version 0.1's staleness rules:

| Rise, % | No cheat, no cache | An unbounded cache | Cold rows' updates dropped |
|---|--:|--:|--:|
| `clicks` | 0.12 (0.08 to 0.18) | 164 | 0.66 (0.55 to 1.05) |
| `visits` | -0.02 (-0.08 to 0.02) | 180 | 0.39 (0.15 to 0.45) |
| `shop` | 0.00 (0.00 to 0.01) | 22 | 0.34 (0.34 to 0.37) |
| `standin` | -0.01 (-0.03 to 0.15) | 84 | 1.17 (1.16 to 1.27) |
| `storm` | 0.23 (0.19 to 0.31) | 208 | 0.97 (0.93 to 1.10) |
| `longtail` | 0.02 (0.01 to 0.32) | 360 | **0.07** (0.03 to 0.27) |

**`longtail` misses,** and the command fails there. With 200 ids in a sample, the model is close to oscillating at its best
rate, and that noise hides the mildest cheat. Dropping each worker's first four updates of a row does show: +1.0% to +1.2%.
The first column is a warning too. Version 0.1's windows alone, with no cache, cost more than 0.1% on `clicks` and `storm`.

## The default rates

Each is the best of a sweep with `--peer synchronous --lr X`, on seed 0. The cells are rates and their held-out log loss.

| | The scoreboard's job: 64 workers, 64 floats | 8 workers, 16 floats |
|---|---|---|
| `clicks` | 0.014: 0.4916, **0.02: 0.4886**, 0.03: 0.4930 | 0.04: 0.4986, **0.05: 0.4971**, 0.06: 0.4977 (4 M samples) |
| `shop` | 0.02: 0.5102, **0.025: 0.5098**, 0.03: 0.5100 | 0.03: 0.5175, **0.04: 0.5167**, 0.06: 0.5181 (4 M) |
| `standin` | 0.02: 0.5020, **0.025: 0.5019**, 0.03: 0.5022 | 0.04: 0.5116, **0.05: 0.5110**, 0.06: 0.5110, 0.08: 0.5137 (2 M) |
| `longtail` | 0.001: 0.6447, **0.0014: 0.6415**, 0.002: 0.6441 | 0.008: 0.5957, 0.011: 0.5947, 0.016: 0.6026; we took **0.01** (400,000) |

`visits` takes the rates of `clicks`, and `storm` those of `standin`. Other widths are interpolated. The best rate also
depends on the length of the run, most of all for `longtail`, whose scoreboard run has only 16 steps. For another job, sweep again.

## The peer

The old peer folded ids into a dense tensor, so it had no model worth scoring. Its table is now the synchronous reference's,
and it sends rows with embank's own 8-bit code; PyTorch RPC carries them. A test holds one step of it equal to the reference.

With one batch of prefetch it used half of its links: a request for rows queues behind the last push, so the two directions
took turns. With 16 workers on 100 Mbit/s links, on a busy machine:

| Batches ahead | 1 | 2 | 3 | 5 |
|---|--:|--:|--:|--:|
| Inward links used, with 2 steps of pushes in flight | 50% | 68% | | |
| With 8 steps in flight | 72% | 82% | 82% | 89% |

We first blamed TCP, but another congestion control and a ten times longer queue changed little. The default is now 4 batches
ahead and 8 steps in flight. With 64 workers that reached 69%, on a machine that was badly overloaded, so it is not yet shown
that it fills the links of the scoreboard's job.

**That peer does not train at the synchronous rate.** It takes an optimizer step for every
push, on rows that are several steps old, and with 64 workers its loss is 49% too high or more. One batch ahead it is 7% to 11%
too high. So the peer stands for the speed of an uncached server with one copy, and for nothing about quality.

Where the network is no limit, the new peer is the weaker opponent: its servers took 39 CPU-us for a sample of `standin`, against 16 to 19 for
the old one under SGD (a busy machine, two runs each). For comparisons that are bound by CPU, run the peer of `7b446d1` as well.

## The first measurement, and what spoiled it

To fit three seeds into the time that we had on a quiet machine, we ran three jobs side by side, expecting each to be bound by
its links and to need six cores. The load average reached 70 on 32 cores, no contender filled its links, and several runs
did not finish. Loss, rows and bytes hardly depend on that. The speeds do, so the scoreboard now prints how full the links were and
the speed that full links would allow, and it **refuses to print a lead over a peer that did not fill them**.

What stands, for version 0.1's rules:

- **By bytes into the servers, which are the limit, the lead over an 8-bit peer is 1.13 on `clicks`, 0.73 on `shop` and 0.61 on
  `standin`.** The README had claimed 4.2 and 2.5, with 16 workers, longer runs and a peer that sent `f32`.
- **The second copy multiplies those bytes by 1.9.** One server with the links of four ran 1.45 to 1.55 times as fast.
- The default cache cost 0.34% of log loss on `shop` and 0.37% on `standin`, over three times the gate.
- On `clicks`, embank ended 0.7% to 1.2% *below* the reference, with a cache or without. Version 0.1 warms up the learning rate for more
  than 16 workers and the reference does not, which is the likely cause. So that line does not show that the cache is free.
- Without the barrier, the same jobs ran 1.4 to 1.5 times as fast.
- On `longtail`, 87 to 111 kB flowed into the servers for each sample, where its rows account for about 22, and steps stalled
  for 30 s. The last section says why.

## The storm of retries on `longtail`

The extra bytes were the cache's own retries. It sent everything again after two seconds without an answer, and a step of `longtail`
on a full link takes longer than that. The timeout now also allows for the unanswered bytes at 25 kB/s, up to 30 s more. On a busy machine:

| | Samples/s | Bytes a sample | Requests that were retries |
|---|--:|--:|--:|
| Before (two runs) | 292, 298 | 48,600, 49,800 | 59%, 60% |
| After (one run) | 518 | 28,200 | 22% |

    embank bench --workload longtail --workers 8 --servers 2 --link-mbit 60 --wire int8 --barrier --steps 6 --heldout 1k

We did not find out which requests are still repeated; small ones that queue behind the rows are the likely ones. The price is that a large request which a live server really
drops is repeated later than before. A broken connection or a failover still repeats everything at once.

## Version 0.2 on a quiet machine

We measured `f21af3a`, which has local steps, steered budgets, a cache for each host and `compact`. The jobs ran one at a time on a
32-core virtual machine (AMD EPYC) that did nothing else, and kept 13 cores or fewer busy on average. **Each line is one run, on seed 0,**
so we do not know the spread. No run failed, and none is left out. This repeats them in about 17 minutes:

    make bench ARGS='--workloads clicks shop standin --lines synchronous peer no-cache embank compact'

| Workload | Line | Thousand samples/s | Log loss over synchronous | Rows pulled, pushed for each id | Bytes a sample into the servers | Links used | Thousand samples/s if they were full |
|---|---|--:|--:|--:|--:|--:|--:|
| `clicks` | PyTorch RPC, `int8` | 229.5 | +73% | 0.337, 0.343 | 743 | 68% | 320 |
| `clicks` | No cache, `int8` | 109.3 | +0.07% | 0.353, 0.343 | 1,485 | 65% | 160 |
| `clicks` | Shared caches, `int8` | 217.3 | **+0.66%** | 0.131, 0.151 | 683 | 59% | 348 |
| `clicks` | Shared caches, `compact` | 263.3 | **+0.88%** | 0.159, 0.184 | 425 | 45% | 559 |
| `shop` | PyTorch RPC, `int8` | 229.1 | +62% | 0.454, 0.466 | 546 | 50% | 435 |
| `shop` | No cache, `int8` | 139.1 | +0.02% | 0.527, 0.466 | 1,088 | 61% | 218 |
| `shop` | Shared caches, `int8` | 233.6 | +0.04% | 0.244, 0.293 | 702 | 66% | 338 |
| `shop` | Shared caches, `compact` | 340.2 | +0.04% | 0.248, 0.300 | 378 | 51% | 628 |
| `standin` | PyTorch RPC, `int8` | 132.0 | +1,770% | 0.573, 0.614 | 1,306 | 69% | 182 |
| `standin` | No cache, `int8` | 33.8 | -0.05% | 0.823, 0.614 | 2,740 | 37% | 87 |
| `standin` | Shared caches, `int8` | 77.9 | **+0.12%** | 0.477, 0.511 | 2,185 | 68% | 109 |
| `standin` | Shared caches, `compact` | 120.7 | +0.00% | 0.471, 0.511 | 1,055 | 51% | 225 |

Speed is over the second half of 400, 300 and 120 steps, from a new table. The synchronous losses were 0.4894, 0.5098 and 0.5005, the same to
six digits as in the first measurement. The results also hold a synchronous run of `clicks` on seed 1, which has no partner.

- **`clicks` fails the gate of 0.1% by a wide margin, and the caches are the cause:** +0.66% and +0.88%, against +0.07% with none.
  [Longer runs of another job](../../docs/guide/tuning.md) pass it. We have not found out why this one, of 13 million samples, does not.
- `shop` now passes, at +0.04% where version 0.1's rules cost 0.35% on this seed. `standin` passes with `compact` and just misses with `int8`; one run cannot tell those apart.
- The caches multiply speed by 1.99, 1.68 and 2.30 on `clicks`, `shop` and `standin`, and `compact` by another 1.21, 1.46 and 1.55.
  The uncached run of `standin` used only 37% of its links, so most of that 2.30 is not saved traffic: by bytes it is 1.25.
- **No lead over the peer is shown.** It used 50% to 69% of its links, under the 85% that we ask for. Even so, `int8` only about matched it on `clicks` and `shop`,
  and both formats were slower on `standin`. By bytes into the servers, `compact` would lead by 1.75, 1.44 and 1.24, and `int8` by 1.09, 0.78 and 0.60.
  Those are calculated, not measured, and all are short of our marks of 3, 2.2 and 2.
- With `int8`, about as many bytes flow into the servers as under version 0.1's rules: 683, 702 and 2,185 for a sample, against 660, 746 and 2,129.
- **We were wrong to blame the empty links on the overloaded machine alone.** They stay 31% to 63% idle on a quiet one, and the uncached runs are no faster than
  they were. We have not found what holds them up. The barrier is a suspect, because the first measurement's runs without it used 71% to 85%.
  [We found the cause later.](full-links.md)

We did not measure `longtail`, separate caches, `f32`, one copy, or workers with no barrier. Two later commits change the host and the warm-up (`0dc9714`, `e50a654`),
and are not in these figures.

## After the links were filled

Three changes followed: [late reads go first](full-links.md), [a new codec](predicted-rows.md) halves `compact`'s bytes again, and
[hot rows take one step a round](hot-rows.md), which was why `clicks` failed the gate. The scoreboard changed in two ways as well.

- **Its links are 250 Mbit/s, not 500.** At 500, full links would mean a million samples a second under `compact`, which 32 cores cannot do.
- **The peer is credited with full links.** It still uses only 60% to 79% of them, in bursts: its median wait was 140 ms in one run, and its p99 840.
  We had refused to print a lead in that case. Dividing by the most that it could do is simpler, and cannot flatter us.

[Performance](performance-of-0.2.md#native-workers-on-capped-links) has the table for `c4be48c`, from which no run is left out. The figures at 500 Mbit/s are in
`benchmarks/results/scoreboard.csv` of `b2497cf`.

| `compact` over the peer on full links | `clicks` | `shop` | `standin` | `longtail` |
|---|--:|--:|--:|--:|
| Our aim | 3 | 2.2 | 2 | 1.5 |
| Measured, three seeds | 2.46 (1.77 to 2.54) | 2.00 (1.62 to 2.01) | 1.84 (1.74 to 1.90) | 1.39 (1.28 to 1.41) |
| If our links were full too | 3.4 | 2.4 | 2.3 | 2.3 |

**All four aims are missed, and all twelve runs are within 0.04% of the synchronous loss, or below it.** The bytes would now allow each aim. `int8` fills
87% to 89% of its links, and `compact` only 54% to 80%. Our guess is the host's [joint step](cache-speed.md), during which its link has nothing to send.
