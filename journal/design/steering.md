# Steering the budgets on real data

*Superseded by [leases](leases.md). The design described here was last in `9f143e4`.*

[Local steps](local-steps.md) made one cache exact, and brought a meter of what staleness costs. This entry is about
several caches: what they cost once we measured them on real data, and how the defaults were chosen.
`docs/guide/tuning.md` at `9f143e4` has the final table, and `make quality` repeats it. The rules are those of `a2b6cbe`.
The variants that lost were changes of a line or two, which are described here and were not committed.

A *cost* is the rise in held-out log loss over synchronous training from the same seed, and ± is its standard error. A
*saving* is how many times fewer rows moved than with no cache. Runs have 8 caches, a barrier, one batch of prefetch and
real servers on an 8-core virtual machine, unless said. *FM* is the factorisation machine of `embank bench`. Scales are
given in the units of the time: multiply them by 0.66 for today's, at 8 caches.

## The rates

| Synchronous training | Rates tried, the best in bold |
|---|---|
| MovieLens, FM | 0.025, 0.035, **0.05**, 0.07, 0.1 |
| MovieLens, DeepFM, Adagrad | 0.035, **0.05**, 0.07, 0.1, 0.14 |
| ...row-wise Adagrad | 0.035, 0.05, 0.07, **0.1**, 0.14 |
| ...Adam | 0.005, 0.007, **0.01**, 0.014 |
| ...SGD | 1, 2, 3, 4, **6**, 8, and 12, which diverges |
| Frappe, FM | 0.05, 0.07, 0.1, 0.14, **0.2**, 0.28 |
| Frappe, DeepFM | 0.07, 0.1, **0.15**, 0.2 |
| `shop` | 0.025, 0.035, 0.05, 0.07, 0.1. The second and third tied, so we took **0.04** |
| `clicks` with 8, 64 and 500 workers | 0.02, 0.028, 0.04, 0.056. We took **0.035**, **0.04** and **0.048** |

## With no cache at all, MovieLens cost 0.073%

That was three quarters of the gate, and turning prefetch off changed nothing. To find where it arose, we made the
workers flush and meet again after each of their first steps:

| Such rounds | 0 | 1 | 4 | 30 | All, and no prefetch |
|---|--:|--:|--:|--:|--:|
| Cost | 0.073% | 0.026% | 0.021% | 0.018% | -0.001% |

So windows do reproduce synchronous training, and most of the harm came from the very first round. It was a bug. A young
table's reads were meant to wait for the cache's own pushes, but did so only once the cache had heard of another one, which
it cannot have by its second step. Every cache took its largest steps on a copy with only its own update in it. The fix gave
0.030%. We did not keep the extra meeting, since no worker may wait for another.

## Prefetch, and training at the edge of stability

At its best rate, FM on Frappe cost 11% ± 3, and 9% with no cache. With no prefetch it cost nothing. DeepFM under SGD
diverged in every run that prefetched, cached or not. The best rate for synchronous training is often just below the one at
which the hottest rows become unstable, and a step of delay halves that limit.

| Remedy | Frappe, FM | DeepFM, SGD |
|---|--:|--:|
| None | +11% | diverges |
| Start prefetching after `(lr x sqrt(dim) / 0.036)^2` rounds | -1.5%, but **+35%** at lr 0.14 | |
| Read hot rows late four times as long | -0.2% ± 0.6 | |
| Read them late for good | -0.2% ± 0.7 | +0.06% ± 0.05 |

The first remedy looked right, and was our wrong guess: it passed only because prefetching then began after the run's end. At
the lower rate it began 30 rounds before the end. The harm comes from the *change* of delay, to which Adagrad's sums of squares
have yet to adapt. With no late reads at all, and so the same delay from round 30 on, Frappe cost only 0.6% ± 0.7.

We took the second remedy for Adagrad and the third for SGD. The second also only puts the change off, to a time when steps
are half as long. Over five epochs, within which it does happen, the cost was +0.3% ± 0.3, and +1.6% for a setting halfway to the
old one. The price is a round trip in each step for four times as many rounds, and under SGD for ever. Adam gained nothing
from endless late reads (0.16% ± 0.05, against 0.11% ± 0.05).

## The meter and the steering

At fixed scales the meter was about right on MovieLens. It read 0.02%, 0.06% and 0.12% where the cache added 0.00%, 0.04%
and 0.12%. But over a million samples its noise is as large as `max_cost`, and the steering divides by the reading. The last
scale ranged from 0.2 to 0.9 between seeds, and the highest ones cost 0.13%.

| MovieLens, FM, `max_cost` 0.0005, 8 to 32 runs | Cost | Saving |
|---|--:|--:|
| Probing 2% of hits | 0.062% ± 0.009 | 1.24 |
| Probing 6% (we took 5%, as in the lines below) | 0.065% ± 0.006 | 1.26 |
| The same, in later batches of runs | 0.070% to 0.082%, ± 0.005 | 1.30 |
| A memory of twice the table's age, in place of a third | 0.075% ± 0.006 | 1.31 |
| A memory of at least 400 rounds, in place of 100 | 0.067% ± 0.004 | 1.28 |
| A prior of 200 rounds, in place of 30 | 0.071% ± 0.005 | 1.31 |
| Rising three times as fast | 0.075% ± 0.015 | 1.25 |
| **Counting the cost as at least 2 standard errors** | 0.060% ± 0.002 | 1.24 |
| At least 3 | 0.043% ± 0.002 | 1.15 |

Only that floor removed the high scales. It does nothing in a long run, whose readings are exact enough. We took 2.25
standard errors and a `max_cost` of 0.0006. At 0.0005, `clicks` saved 4.7 and 2.4 times with 8 and 64 caches, where 5 and 2.5
were wanted. At 0.001, MovieLens costs 0.12%.

Under Adam the meter read 0.04% where DeepFM lost 0.10% ± 0.03, so Adam's readings now count three times.

## DeepFM misses the gate, and no `max_cost` would mend it

Two runs of DeepFM that differ only in rounding end about 0.07% apart, so eight pairs put the upper limit some 0.06% above
the mean. And most of the mean is there without a cache:

| MovieLens, DeepFM | Adagrad | Row-wise Adagrad |
|---|--:|--:|
| No cache, no prefetch | | 0.05% ± 0.02 |
| No cache | 0.06% ± 0.02 | 0.16% ± 0.02 |
| The smallest budgets tried (savings of 1.13 and 1.02) | 0.05% ± 0.02 | 0.13% ± 0.04 |
| A saving of 1.21 | 0.10% ± 0.02 | |
| Savings of about 1.3 and 1.15, in several batches of runs | 0.01% to 0.11% | 0.15% to 0.28% |

Giving up the saving would buy about 0.02% under Adagrad, and would not bring row-wise Adagrad near the gate, so we kept it. At
lr 0.07, whose synchronous loss is 0.16% above the best, row-wise Adagrad cost 0.08% ± 0.02. What is left is probably the delay
of young, rare rows that are prefetched, which the meter does not see because it probes only copies that are used again.

## Each older rule, removed in turn

Fixed scales of 0.45 on MovieLens and 1.4 on `shop`. The errors are about 0.004% on both, and 0.7% to 1.6% on Frappe.

| Without | MovieLens | Frappe | `shop`, 64 caches | |
|---|--:|--:|--:|---|
| Nothing | 0.067% | -0.3% | 0.044% | |
| Windows | 0.359% | 11.5% | 0.606% | Kept |
| A window for a young row that missed nothing | 0.105% | 3.5% | 0.073% | Kept |
| The same for a row that occurred once, in the first rounds | 0.074% | -1.4% | 0.046% | Kept, narrowly |
| The first rounds without prefetch | 0.113% | -2.3% | 0.037% | Kept |
| Late reads | 0.068% | 0.6% | 0.117% | Kept |
| Longer late reads for over 16 caches | | | 0.052% | Kept, narrowly |
| The limit on a hot row's steps in flight | 0.068% | -0.8% | 0.048% | Kept: see below |
| The floor under hot rows' budgets | 0.065% | | 0.043% | **Deleted** |

The limit on steps in flight did nothing here, nor on links of 200 Mbit/s (0.075% against 0.071%). It was made for 500 workers
that overload their shards, and we did not try it there, so it stays unproven rather than refuted.

Budgets grew as the number of caches to the power 0.15. Without that factor the steering found the same budgets, only later. Those
that it found grew with the power 0.33 on `shop` and 0.36 on `clicks`, so the factor stays, with the power 0.35.

## The warning

It has two causes: a reading above both 0.6% and three times `max_cost`, or oscillation above 8, for 96 steps. A limit of 0.4%
warned in a tenth of Frappe's runs, whose early readings are high. The control with no windows reads a *negative* cost, so
oscillation has to stay beside the meter. A warm-up of 60 rounds made 500 workers oscillate and warn in runs that beat synchronous
training, so oscillation is now ignored during a warm-up.

It stays silent for some real harm: MovieLens with no windows (0.36%), and the start of 500 free-running workers (below).

## Without the automatic warm-up

With a barrier, nothing was lost. Nor did 64 free-running workers lose much on `shop`: 0.028%, and 0.021% with a warm-up of
24 rounds. But 500 of them are a lottery again. Over 24 M samples of `clicks` they cost 0.1% to 2.4%, and 1.6% on average, with a
cache or without. A warm-up of 24 rounds left 1.2% ± 0.8, and one of 60 rounds gave -0.51% ± 0.03, against
a reference with the same warm-up. Such jobs should ask for one.

## A generator that the rules had not seen

`benchmarks/news_trace.py` has hot rows that are always young, and workers whose data disagree. Its first result:

| `news`, 5 seeds | Cost | With no cache | Meter | Saving |
|---|--:|--:|--:|--:|
| 8 caches | **0.18%** | 0.03% | 0.05% | 3.6 |
| 64 caches | **0.29%** | 0.33% | 0.24% | 1.1 |

Both miss the gate, and neither warned. With 8 caches the meter reads too low, probably because a copy that has drifted towards
its own region's taste *lowers* that worker's loss. With 64 the cost is that of prefetching, which the steering cannot turn off.
We changed nothing for this trace. The steering's floor came afterwards, for MovieLens, and took the first line to 0.10%.

## Attempts to move the trade-off

None moved it. Each is a pair of a cost and a saving, at a fixed scale:

| | MovieLens | `shop`, 8 caches | `shop`, 64 caches |
|---|---|---|---|
| The rules as they are | 0.059%, 1.30 and 0.124%, 1.66 | 0.061%, 2.07 | 0.080%, 1.36 |
| Hold gradients half as long | 0.057%, 1.26 and 0.111%, 1.53 | 0.057%, 1.96 | 0.070%, 1.31 |
| Twice as long | 0.078%, 1.39 and 0.168%, 1.84 | 0.077%, 2.19 | 0.108%, 1.43 |
| Four times as long | 0.110%, 1.49 and 0.231%, 1.99 | 0.112%, 2.29 | 0.160%, 1.47 |
| Budgets fall with the root of a row's occurrences | 0.052%, 1.29 and 0.119%, 1.64 | 0.076%, 2.07 | 0.094%, 1.39 |
| With their square | 0.066%, 1.30 and 0.136%, 1.66 | 0.057%, 1.98 | 0.073%, 1.30 |

**A second-order meter.** The stale gradient times the difference `d` exceeds the true rise of a step's loss by half of
`d·H·d`, and the fresh gradient would fall short by as much. We hoped that their mean would cure the high readings on easy
traffic. In a simulation with no prefetch we computed that term exactly for each probed row. It was about half of the reading
everywhere, at a scale of 1.4: 56% on MovieLens, 59% on `shop` and 50% on `clicks`. So the correction would only change the unit
of `max_cost`, and would make the meter read half of the truth on MovieLens. We did not build it.

We did not try announcing a row by how far it has moved, or using the loader's knowledge of later batches. The long-term goal of
0.02% with four fifths of an unbounded cache's saving is far off: on MovieLens, having no cache already costs 0.03%.
