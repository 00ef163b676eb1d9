# Model quality at 500 workers

*Superseded by [leases](leases.md). The design described here was last in `9f143e4`.*

The fear is a model that gets worse without anyone noticing. The test is one pass of a factorisation machine over
64 M `criteo` samples (batch 128, 16 floats, row-wise Adagrad), through real servers and freely running workers, scored
on 1 M more. `docs/guide/tuning.md` at `7b446d1` has the final table, and [steering](steering.md) tells how these rules fared on real data.
This is how we got there, and what did not work.

Figures marked *model* come from a throwaway simulation of workers in even rounds (`journal/rules.cpp` at `0bf0096`).
It has its own data, so its losses compare only with each other. All others are from the real system on 8-core
virtual machines, and are single runs unless a range is given.

## The first run was 6% worse, and the cache was not to blame

| 500 workers, lr 0.035 | Log loss |
|---|--:|
| Synchronous, in one process | 0.5137 |
| Default cache | 0.5441 |
| No cache | 0.5465 |
| No cache, no prefetch | 0.5436 |

The model had shown nothing of the kind, because in it a push lands within a round. In the real system pushes are
pipelined. When the shards are the bottleneck, every worker runs up to `write_bound` steps ahead of its own pushes,
and reads, which need no commit, overtake them. So the rows that we read "late" were dozens of rounds old.
**Updates in flight are staleness too.** At 24 M samples, where synchronous training gives 0.5270:

| Remedy | Cache | No cache |
|---|--:|--:|
| Allow a hot row one update in flight beyond its budget | 0.5464 | |
| Make a late read wait for the worker's own pushes | 0.5293 | 0.5265 |
| The same, and read more rows late | 0.5271 | 0.5282 |
| The last, with a barrier in each step | 0.5332 | 0.5343 |

We kept the wait, and a limit of two in flight for the rows that are not late. The wait is the dearest rule here: as
long as a step has a late row, it pays for a commit. That lasts about `workers x occurrences / safety^2` steps, where
`occurrences` is how often the hottest row appears in a batch: some hundreds of steps for a few workers, and
hours for 880 workers at batch 2,048. At 64 workers, no cache went from 0.5135 to 0.5128 with these rules.

## Then the results were a lottery

Runs that differed in small ways now ended anywhere from 0.5248 to 0.5344, and a gate of 0.1% cannot be held with that.

Adagrad's first step has the same length whatever the gradient, and all 26 fields take it together: the logit jumps by
3.6. Five hundred workers read that, and for some rounds their gradients agree with each other. A window squares their
*sum*, so those rounds put more into a hot row's accumulator than the whole rest of the run does, and the row learns
slowly ever after. How much depends on which workers happened to start first. Synchronous training suffers in the same
way, only repeatably.

The cure is an old one: a warm-up. The shard ramps the rate over a new table's first rounds.

| 500 workers, 24 M samples, three runs each | Cache | No cache |
|---|--:|--:|
| Warm-up over 20 rounds | 0.5190 to 0.5192 | 0.5192 to 0.5200 |
| Over 60 rounds | 0.5196 | 0.5197 to 0.5201 |

That is 1.5% *better* than synchronous training without one. At 64 M samples the gain shrinks to 0.2% (0.5130 to 0.5133
against 0.5141 to 0.5142 with the cache). It applies only to more than 16 workers, for at most 24 rounds, and never to
SGD or with `adaptive=False`, so that small jobs and exact tests step just as PyTorch does.

The same effect showed up with 8 ranks under DDP, as +0.19% to +0.39% against plain PyTorch. There the cause was our
shortcut that a push which missed nothing needs no window: a new row took two full steps in its first round. Such a
push now opens a window if the row is young and others are likely to want it (+0.008%, mean of three seeds). Doing so
for every young row would have put half of all cold pushes into the window table.

## Hot rows need less than the stability rule says, and cold rows bear more

The rule that we started with, `safety x version / sqrt(samples)` with `safety = 0.5 / lr`, treats each row alone. But
hot rows share their samples, so their errors add up. In the model, with 64 workers at lr 0.025:

| Budget | Rise in loss | Fewer rows | Sway of the hottest rows |
|---|--:|--:|--:|
| 20 for all rows | +0.16% | 6.3x | 3.4 |
| 20, divided by the root of a row's occurrences | +0.04% | 6.1x | 1.05 |
| 10, divided likewise | +0.01% | 5.1x | 1.02 |

Hot rows are few, so being strict with them is nearly free. The same budget for cold rows cost +0.10% at 8 workers and
nothing at 500, where the uncached run has a long delay anyway: hence the factor `workers^0.15`. Wide rows need less,
since a step's length is `lr x sqrt(dim)`: at 64 floats and lr 0.05 the old rule cost +0.5%.

A hot row was at first let go of late reads when it could bear one round. At 500 workers sway then rose to 18 to 27 as the
hottest rows crossed that line, with or without a cache, though the loss did not show it. Two rounds ended that.

**SGD** has a constant rate, so nothing is earned with age. We assume only that the user's rate is stable for the hottest
row at a delay of one round; a row that is k times rarer then bears k rounds, and gets an eighth of that. The whole of
it diverged at lr 0.0002, and a quarter was fine there, but the best rate is twice that. **Adam** takes one step of
about `lr` for each window however long that is, so long windows slow it down and momentum adds delay. With Adagrad's
shape, at lr 0.003 and against 0.5192 with no cache, safeties of 0.7, 2 and 6 gave 0.5186, 0.5189 and 0.5204. We took 1.5.

## Bolder rules, all of which lost

- **Damping in place of late reads** (`0bf0096` has it): cut a window's rate until rate x delay is safe, and prefetch
  everything. It would have removed the wait above. At 500 workers and 24 M samples, six settings gave 0.539 to 0.547,
  against 0.527 with late reads. The rows were calm (sway under 0.5) and learned too slowly: in a run of a few hundred
  rounds, a rate that is safe at three rounds of delay is a third of the one that is safe at one. Added to late reads
  and the warm-up it changed nothing (0.5189 to 0.5194).
- **A budget steered by sway**, for each class of rows by age (*model*). It found a rule of the right shape by itself,
  and gave +0.05% at 5.7x, against +0.04% at 6.1x for the fixed rule. The target for sway is a constant too, and at 1.3
  instead of 1.1 it cost +0.26% (lr 0.05). It cannot see the harm to cold rows, which do not swing.
- **A budget from the accumulator itself** (*model*), since a row whose accumulator is inflated is more stable. This feeds
  on itself: swings earn a larger budget. +6%.
- **A first-order correction of stale gradients** on the shard (*model*): -0.004%, for two more copies of each hot row.

## The warning

A hot row near its optimum moves like a random walk. *Sway* is the squared distance that it moved between two reads, over
what its own gradients' size predicts for that many updates. We first thought of the correlation between a worker's
successive gradients, which needs no row values; but real traffic is correlated in time without any harm. We did not
build that one.

Two things nearly made it useless. Healthy large runs sway for 30 to 60 steps at the start, so a warning takes 96 steps above 8.
And the control with no bound, the worst of all, at first showed no sway, since its copies were never read again. A hot
copy that lacks more updates than it holds now counts as swaying. Sway says nothing of cold rows: `safety=28` at 64
workers costs 0.18%, with a sway of only 2.8.

## The result, and the long-term goal

The gate holds everywhere that we tried, at +0.01% to +0.03%, with 10.2, 5.1 and 2.3 times fewer rows at 8, 64 and 500
workers. Those runs were made with the tree as of `eb620c2` and a few commits after. Late reads then changed frames (`eefde44`);
three seeds at 500 workers after that gave +0.03%, +0.03% and +0.01%, and one with a barrier +0.02%. After rows and
acknowledgements came to share a frame (`f5d6371`), two seeds at 500 workers and three at 64 gave +0.02% to +0.03%.

The goal of 0.02% at ten times fewer rows is missed, narrowly at 8 workers (0.018% at 9.1x, 0.030% at 10.2x) and widely at
500. There each worker sees only 128,000 samples, and even with no bound at all the saving is 3.9x. Savings do grow as
rows mature: at 64 workers, three times the samples took them from 5.1x to 6.3x, and the cost from 0.02% to 0.01%.

## What is still weak

- The warning misses the control with no windows (+1.6%, sway 2.9 against 2.2 for the default): probably its harm is done in a
  few dozen steps. It fires for the other two. It also fires for `safety=14` at 500 workers, which costs only 0.02%.
- Adam with a cache *beats* Adam without one by 0.2%, probably because longer windows lower the hot rows' rate. Its calibration
  varies by 7% from run to run.
- All of this is one synthetic model. DeepFM under DDP agrees at 8 workers; no real click log has been tried.
- At a rate far above the best, small jobs are still a lottery, since they have no warm-up. With 16 workers, 64 floats
  and lr 0.05 (four times the best, and `embank bench`'s default), three cached `f32` runs gave 0.5233 to 0.5250, two in `int8`
  0.5256 and 0.5258, and four uncached ones 0.5238 to 0.5244. At lr 0.0125 and 0.025 the cache cost 0.09% over those 24 M samples.
- The rates were chosen from three or four tries each. Uncached, at 64 M samples: 0.5134, 0.5127, 0.5129 for 0.018,
  0.025, 0.033 at 8 workers; 0.5139, 0.5128, 0.5127 for the same at 64; 0.5134, 0.5128, 0.5130 for 0.024, 0.03, 0.035 at 500.
  SGD improves up to 0.0004 and diverges at 0.0008.
