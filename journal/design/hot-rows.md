# Hot rows: why shared caches cost 0.7%

*Superseded by [leases](leases.md). The design described here was last in `9f143e4`.*

[The scoreboard's job](scoreboard.md#version-02-on-a-quiet-machine) lost 0.66% and 0.88% of log loss through 8 shared caches, with no warning,
while every job of the quality gate that used a factorisation machine passed. This entry tells why, and what else we found by looking at
jobs that the gate lacked. `docs/guide/tuning.md` at `9f143e4` has the final table, measured at `ed346a0`.

A *cost* is the rise in held-out log loss over synchronous training from the same seed, and ± is its standard error over 3 to 5 seeds
unless said. Runs used real servers on 8-core virtual machines whose speeds differed up to twofold. Figures marked *simulated* come from
`journal/hot-rows.cpp` at `ebffcf6`, which also holds the variants that lost. `journal/hot-rows.patch` there has those that we built into `b2497cf`.

## It was not the budgets

We expected the steering to have raised the budgets too far. But larger budgets did *better*:

| Fixed scale | 0 | 0.225 | 0.7 | 2 | No cache |
|---|--:|--:|--:|--:|--:|
| Cost | +0.10% | +0.11% | -0.01% | -0.32% | -0.19% |

Repeats differed by half a percent, so we next blamed the race between a read and the other caches' pushes in the first rounds. To remove it, we
made all workers flush and meet after each step. That should have been synchronous training. **It cost 1.83% ± 0.08.**

## The first cause: two steps in a round

A push that missed nothing took a plain step, unless its row had fewer than 16 updates. Sixty-four trainers give a hot row that many in
one round. So from the second round on, the first cache's push was a step of its own, and the other seven made a second one. Under Adagrad, each
of those is nearly a full step whenever a gradient is larger than all before it, as it is after the first step's overshoot. The fresher the reads, the
more often it happened, which is why staleness had seemed to help. One cache of 64 has too small a share of the gradient for this to show.

A push now also opens a window if its row has one open and occurred more than once. A table's very first pushes always do, since the other
caches may not have opened their writers yet. With the meeting in the first 30 rounds, the cost fell from 1.84% to 0.20%.

## The second cause: late reads ended too soon

The mean error of each step showed the rest. At its best rate, synchronous training swings from one side to the other in every round, and Adagrad's sums of
squares grow until that dies down. They stop there, at the edge of stability, and ordinary gradients take hundreds of rounds to add as much again.
Any further delay starts a slower swing, which inflates the sums again, and the hot rows then learn more slowly for the rest of the run.

Our rule judged each row alone, so the warm rows left the late read while the hottest were still at that edge. But they all swing together.

| The scoreboard's job, with the first cause removed | Uncapped links | 500 Mbit/s |
|---|--:|--:|
| Each row judged alone | +0.08% ± 0.05 | +0.27% ± 0.05 |
| Warm rows come along while any row needs a late read | -0.42% ± 0.05 | -0.29% ± 0.05 |

The end of *all* late reads is the same change of delay, and that job is too short to reach it. So we tried jobs that do: `clicks` at batch 128 and lr 0.04.

| `adagrad_late_read_factor` | Late reads end at about round | 600 rounds | 1,800 rounds |
|---|--:|--:|--:|
| 15, as it was | 340 | +0.35% ± 0.10 | |
| 7.5 | 1,350 | -0.16% ± 0.02 | +0.26% ± 0.15 |
| 5 | 3,000 | | -0.01% ± 0.01 |

We took 4, for any number of caches, and deleted the separate rule for more than 16. **The price is a round trip in each step for 14 times as many
rounds,** or 3.5 times with many caches. The gate's run of 64 M samples outlasts them. We have not shown that a run which stops just after their end loses nothing.

A negative cost is no merit of the cache. A slight delay happens to damp the first swings, and a warm-up gains far more: 1.2% on this job.

A row that was read late had also been prefetched, and so came twice. Leaving it out of the prefetch took the saving of 64 caches on `shop` from 1.21 to 1.26.
In one run of each of the jobs of `benchmarks/host_cache.py rows`, 8 shared caches now move 0.48 of the rows of 64 separate ones on `clicks`, and 0.68 on `shop`.

## Trainers that run freely on shared caches

Without the barrier the same job lost 2.5%, and **3.5% with a warm-up, in silence.** The cache took its eight trainers' steps for one trainer's, one after
another. Each push claimed to have seen the ones before it, so no window joined them. Rounds passed eight times too fast, which cut the warm-up and
the late reads short. The meter read 0.000%, because each update threw away the other trainers' probes.

A step now remembers the version of each copy that it was served, a round is one step of each active trainer, and a probe waits for its own gradient.
With a warm-up, the job then ended level with separate caches or better. A *lone* cache still takes such steps one by one. That cost nothing on MovieLens with 8 trainers.

## Workers that start freely with no warm-up

This is a lottery, and not only for 500 workers: on `clicks`, single runs of 64 to 500 cost from -0.6% to +2.7%. We tried to cure it by keeping a window
open until half, or nine tenths, of a round had joined it. That gave +1.7% ± 0.1 and +1.6% ± 0.1, against +1.1% ± 0.5. A hidden warm-up would cure it,
but we had removed that on purpose. So embank warns, and names `warmup_rounds`.

The sign is the damage itself: how many times larger the hottest rows' sums of squares are, after 32 steps, than their present gradients explain.

| Mean over the workers | 15 to 18 | 22 to 43 | 61 to 254 |
|---|---|---|---|
| Costs of those runs, % | -0.03, 0.03, 0.08, 0.09 | -0.62, -0.03, -0.02, 0.07, 0.56, 0.80, 1.51, 1.55 | -0.52, 0.37, 0.49, 1.75, 1.77, 2.73 |

The limit is 25. Any one worker's figure is enough, so it also fires on lucky runs of a risky setting: in the final runs, on all three of `visits`, which lost nothing.
Workers in lockstep inflate the sums as synchronous training does, so they are not warned.
A cache knows that it is not in lockstep when the shards report a later round than it has reached.

## Two costs that the meter missed

Both came from `news`, which is therefore no longer unseen.

**Copies that drift towards their own worker's data** lower that worker's loss, so they read as a gain. The gradient then keeps pointing along the move that
the cache holds back, which it does not if all workers' data are alike. We added that product to the reading.

| Simulated, 8 caches | True cost | The meter | The new term |
|---|--:|--:|--:|
| `news`, twice the first scale | 0.018% | 0.015% | 0.015% |
| `news`, six times | 0.071% | 0.019% | 0.065% |
| MovieLens, 1.7 times | 0.063% | 0.055% | -0.004% |

**The delay of prefetching** cost 0.28% with 64 caches. The meter saw that, and the steering lowered the budgets in vain. Prefetching now pauses when the
reading is surely over 1.5 times `max_cost` under the first scale or less. Reading fast-moving rows late in place of that left 0.12% to 0.15%, and moved more
rows than no cache does (*simulated*). Probing every prefetched row would also show smaller costs, but on a million samples its noise is as large as they are.

## DeepFM

| MovieLens, row-wise Adagrad, 12 to 24 seeds | Cost | Simulated |
|---|--:|--:|
| The earlier rules | 0.12% to 0.17% | 0.12% ± 0.02 |
| All workers meet in the first 30 rounds | 0.14% ± 0.01 | 0.11% ± 0.01 |
| Those rounds' reads wait until the cache's pushes are acknowledged | 0.13% ± 0.02 | |
| No prefetch | 0.14% ± 0.03 | 0.07% ± 0.02 |
| No prefetch, and a `max_cost` of 0.0002 | 0.13% ± 0.03 | |
| Nearly every row read late, for good | 0.09% ± 0.03 | 0.09% ± 0.02 |
| No cache and no prefetch | | 0.03% ± 0.02 |
| The same, and every read waits for all pushes of the round | | 0.01% ± 0.01 |

Giving up the saving and the prefetch does not bring the real system under the gate, so we kept both. What is left is a read that comes before the other ranks'
pushes. Only waiting for them in every step removes that, and no worker may wait for another host's. A single pair of runs also differs by about 0.12%, so
eight pairs put the upper limit 0.08% above the mean. The one change that we kept is a longer start without prefetch when steps are long, which gained 0.03% in simulation and nothing that we could measure.

Under the final rules and over 32 seeds, Adagrad lost 0.07% where it had lost 0.10%, and row-wise Adagrad 0.10% where it had lost 0.21%. SGD went from 0.03% to
0.11%. That is within two standard errors, and we have not looked for a cause.

## A generator that the rules had not seen

`benchmarks/search_trace.py` was written once the rules were final. Its first result, over 5 seeds with 64 workers:

| | Cost | Meter | Saving |
|---|--:|--:|--:|
| Separate caches | 0.054% | 0.063% | 1.17 |
| 8 shared caches | **0.171%** | 0.048% | 2.60 |

The second line misses the gate, with no warning, and so does `news` on shared caches, at 0.21%. We changed nothing afterwards. One seed of each shows two different causes:

| 8 shared caches | Default | No prefetch | A scale of 0 |
|---|--:|--:|--:|
| `search` | 0.15% | 0.15% | 0.01% |
| `news` | 0.25% | 0.07% | 0.25% |

On `news` the pause never comes, probably because a shared cache pulls its hot rows anew for each step, and the meter probes only copies that are served again. A second
reading, of prefetched rows, is what we would build next. We do not know why the meter reads under a third of the truth on `search`.

## Each rule, removed in turn

The factorisation machine under the final rules, with 8 caches. MovieLens has a fixed scale of 0.3 and errors of 0.004%, and Frappe has errors of about 0.8%.

| Without | MovieLens | Frappe | Kept because |
|---|--:|--:|---|
| Nothing | 0.055% | -0.8% | |
| Windows | 0.361% | 10.9% | Of these figures |
| A window for a young row that missed nothing | 0.096% | 3.6% | The same |
| The same for a row that occurred once, in the first rounds | 0.067% | -1.7% | The same, narrowly |
| The first rounds without prefetch | 0.23% | 13.8% | The same |
| Late reads | 0.062% | -1.2% | Of `clicks`, above |
| The estimate of how many caches share a row | 0.050% | -1.0% | It moves 2% fewer rows here, and is meant for visitors' own rows |
| A new window after the same writer's push | 0.057% | -1.3% | Without it, a cache's steps on an old copy collapse into one |
| The limit on a hot row's steps in flight | 0.058% | -1.4% | It guards against overloaded shards, which these runs do not have |

## Attempts to move the trade-off

All are *simulated*, with errors of about 0.005%. Each cell is a cost and a saving, at a tight and at a loose scale.

| | MovieLens, 8 caches | `shop`, 64 caches |
|---|---|---|
| The rules as they are | 0.063%, 1.38 and 0.170%, 1.94 | 0.044%, 1.23 and 0.115%, 1.42 |
| Refresh a copy by how far the row has really moved | 0.061%, 1.45 and 0.160%, 2.07 | 0.029%, 1.24 and 0.075%, 1.43 |
| By how much its sum of squares has grown | 0.080%, 1.45 and 0.220%, 2.11 | 0.050%, 1.26 and 0.122%, 1.47 |
| Push by how far the copy has moved | 0.186%, 1.79 and 0.325%, 2.59 | 0.915%, 1.36 and 1.498%, 1.56 |
| Hold a row longer if the loader's next batch has it, and less if not | 0.059%, 1.37 and 0.146%, 1.83 | 0.033%, 1.24 and 0.089%, 1.41 |
| Hold everything twice as long | 0.110%, 1.62 and 0.282%, 2.42 | 0.080%, 1.33 and 0.254%, 1.55 |
| Budgets fall with the root of a row's occurrences | 0.068%, 1.41 and 0.175%, 2.00 | 0.046%, 1.29 and 0.139%, 1.49 |

- **Refreshing by the real move is the one clear gain:** a fifth to a third less cost at equal saving. But that shard knew every copy's values. A real one would
  have to keep each row as it was at its last mark, or be sent a sketch with each conditional read. We did not build it. The sum of squares is free, and gains nothing.
- Pushing by the move is harmful, probably because it delivers the large gradients of clicks at once and sits on the small ones of the rest.
- The loader's knowledge gains a fifth on `shop`, and nothing on MovieLens. We left it out.
- The root of the occurrences gained nothing on real servers: 0.064% at 1.28, against 0.047% at 1.21.
- Serving a half-full window as if the other caches had pushed the same was no better on the scoreboard's job. Weighting a cache's own step four times was 0.5% worse.

## `longtail`'s labels

Its check failed for two reasons. The first cause above made the honest run noisy. And nearly all that the model could learn was in rows that come
hundreds of times, whose first updates hardly matter: dropping those cost 0.03% ± 0.18. With the signal in ranks 30,000 to 3 million, it costs 0.59% to 0.75%
over three seeds, the unbounded cache 19% or more, and the honest run at most 0.013%. We kept its default rates, though on one seed 1.4 times
those were 0.1% to 0.2% better, and we did not try higher ones. We did not repeat the check of the other workloads, whose labels are unchanged.

## The rates

| Synchronous training, two seeds | Rates tried, the best in bold |
|---|---|
| `clicks`, 64 workers at batch 128, 5 M samples | 0.05, 0.06, **0.07**, 0.085 |
| The same, 15 M samples | 0.04, **0.05**, 0.06 |
| `search` | 0.025, 0.035, **0.05**, 0.07, 0.1, 0.14 |
