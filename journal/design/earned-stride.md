# Fewer hot rows, and an earned stride

**The problems.** At 254,000 samples a step the hot rows sat at their cap of 16,384, and [windows took 629 ms a step](where-the-time-goes.md), against 275 without them and 136 with 648 hot rows.
And visits that are spread over all hosts [failed the gate](long-rounds-gate.md), the more so the fewer rows could be hot. So the cap had to fall, and such traffic had to leave windows.

**The result.** The cap is 65,536 floats, which is 1,024 rows of 64. Shards estimate a job's *lag* from their counts, and a job with too much of it goes back to a round in every step.
That cures the visits that we knew. **It misses two of three traces that we wrote afterwards, and it sends out one standing line that did no harm.** [A measure from gradients](tagged-visits.md#on-real-servers) has since cured both traces, and fickle sessions too. The figures below predate it.

Rises are in percent of held-out log loss over synchronous training, and the gate is 0.05. The simulator is that of the gate's entry, with 32 shards, an exact wire and one seed.

## The cap

These runs have the real ramp and end after 1,400 to 1,800 steps, so they have had stride 4 only while their tables were young. Rates are those that were best for smaller steps, and were not searched again.

| Workload | Floats | Samples a step | 16,384 hot rows | 1,024 | 1,024, ranked by `n / past^0.75` | By `n / past` |
|---|--:|--:|--:|--:|--:|--:|
| `shop` | 16 | 65,536 | -0.004 | 0.030 | 0.045 | 0.045 |
| `ads` | 16 | 65,536 | -0.001 | -0.009 | 0.000 | 0.003 |
| `clicks`, probably below its best rate | 16 | 65,536 | 0.010 | 0.045 | | |
| `shop` | 16 | 262,144 | | 0.018 | | |
| `clicks` | 64 | 262,144, for 1,300 steps | | 0.038 | | |
| `shop` | 64 | 65,536 | | 0.012 | | |
| `ads` | 64 | 65,536 | | -0.024 | | |

**We expected that young rows should rank above old popular ones, and that was wrong.** The ranking stays as it was.

Under Zipf's law the busiest cold row is as busy when the step and the cap shrink together. So small steps with a tiny cap imitate large ones with 1,024 rows, at a fraction of the time. Here the rates were searched, except for `shop` and `ads`.

| Workload | Floats | Samples, hot rows | Like | Rise |
|---|--:|---|--:|--:|
| `clicks` | 16 | 16,384, 64 | 262,144 | 0.027 |
| `clicks` | 64 | 16,384, 64 | 262,144 | 0.001 |
| `shop`; `ads` | 16 | 16,384, 64 | 262,144 | 0.029; -0.026 |
| `longtail`, as the 113 of its 200 ids that fall on a million rows | 16 | 4,096, 32 | 131,072 | 0.017 |
| 201 ids, most in five bags over 100,000 rows each | 16 | 4,096, 128 | 32,768 | -0.031 |
| The same | 16 | 4,096, 32 | 131,072 | -0.006, but **2.1 in training** |
| The same | 64 | 8,192, 32 | 262,144 | **0.22**, and **2.7 in training** |

**Long bags over small vocabularies are the cap's limit.** A sample then has dozens of busy cold rows that all correct the same error, and the damping treats each as if it were alone. They seem to oscillate, since four times the damping brought the 2.1 down to -0.04.
The lag does not show it, though the measure from gradients below does, at 2.4%. No real run has tried it.
So 1,024 rows have no margin at the largest steps, and we did not go lower. Rows under 16 floats count as 16, since a row's other costs do not shrink.

**Softer damping was no clear gain.** With few hot rows the damping acts like a lower rate, which costs most where the rate is too low already. Dividing by `sqrt(1 + x^2)` in place of `1 + x` helps there, but is worse on other lines at their best rates, and would change how logs are replayed.

| Divisor | `clicks` with 64 hot rows, at 0.7 of its best rate | At the best | At 1.4 times it | At 64 floats | `ads` | `shop` | `search` |
|---|--:|--:|--:|--:|--:|--:|--:|
| `1 + x` (kept) | **0.167** | 0.027 | -0.009 | 0.001 | -0.026 | 0.029 | 0.003 |
| `sqrt(1 + x^2)` | 0.046 | 0.020 | 0.009 | 0.022 | 0.001 | 0.024 | 0.016 |
| `1 + 2x` | **0.321** | | | | | | |
| None | | 0.028 | | | | | |

Rows that only one host uses are still elected. We did not try to leave them out.

## Two measures of lag

1. **From counts.** For each use of a cold row, take the share of the row's history that the lookup misses, square it, and average over all uses. The election has the coming window's counts and the rows' pasts.
   The row's latest applied window stands for the one that will be missed. What a window's uses miss of each other counts a sixteenth.
2. **From gradients.** For a quarter of the cold rows, multiply a window's gradient by the step that it had not seen. Divide the sum by that of the gradients times their own steps.

We drew 40 kinds of visits at random, by length, samples, moods, share of the traffic, other fields, and whether one host or all serve them. Each ran at the best of three rates, with 4,096 hot rows and with 64. The limits were chosen on those 80 runs, and then tried on 80 more.
A run is harmful above 0.05, and harmless up to 0.03. The worst cost 4.8.

| Measure and limit | Harmful runs that stay in, of 17 | Of the later 20 | Harmless runs sent out, of 58 | Of the later 53 |
|---|--:|--:|--:|--:|
| **Counts, 0.1% (chosen)** | 1, at 0.064 | 1, at 0.054 | 19 | 25 |
| Counts, 0.06% | 0 | 0 | 37 | 32 |
| Gradients, 1% | 0 | 0 | 17 | 16 |
| Gradients, 1.25% | 1, at 0.075 | 0 | 13 | 11 |

Gradients separate a little better here. We chose counts since they need no new state: the primary logs two numbers with the round, as it does the elected rows. Gradients need each sampled row's last step, which a replica that replays its log over a fuzzy scan cannot rebuild.
The margin is thin for long visits: one run cost 0.29 at a lag of 0.107%. But the workload `visits` has 0.05%, and by our estimate uniform draws can reach 0.07% on a table that has just entered, so the limit cannot fall much. Zipf's law gave at most 0.007%.
Counting a window's own uses a thirty-second changed nothing that mattered.

A trainer adds up the lag beyond what is allowed, and lets calm windows pay that back. It leaves once the debt equals the allowance of 32 steps. On `sessions` a try lasts about 22 steps, and the waits of 512, 1,024 and more steps leave 1.5% of the second half in windows.
The lag at stride 2 is about that at 4, so a job does not fall back to a shorter stride. A job that ends or saves in the middle of a try bears that try's harm. A drain forgets the waits, so that a resumed job repeats the same bits.

## The real gate

The setting is that of [the first gate](long-rounds-gate.md#the-real-system), and `make bench CASE=windows` repeats it. The lag is in percent of the limit. The run without windows has the first seed.

| Line | Rise | Seeds | Without windows | Lag | Verdict |
|---|--:|--:|--:|--:|---|
| MovieLens; with Adagrad; with 64 floats | 0.009; -0.003; 0.037 | 1 | -0.005; -0.030; 0.013 | 4 | In windows |
| `tutor`; `news`; `rides`; `search` | 0.008; 0.003; 0.012; 0.006 | 1 | 0.024; 0.001; 0.023; -0.054 | 0; 2; 12; 4 | In windows |
| `shop`; `clicks`; `visits`; `longtail` | 0.006; -0.012; 0.015; -0.002 | 1 | -0.012; -0.052; 0.018; -0.002 | 4; 2; 50; 7 | In windows |
| `shop`, 64 floats | -0.014 | 3 | -0.016 | Over | **Stays out,** which the gate counts as a failure. With 1,420 hot rows it had stayed in, at 0.005 and ten times the bytes |
| `sessions` | 0.014 | 3 | 0.003 | Over | Passes by staying out |
| `sessions` with DeepFM in PyTorch | 0.045, from 0.170 | 3 | 0.003 | Over | Passes by staying out, narrowly |
| `long sessions` | 0.006 | 3 | 0.009 | Over | Passes by staying out |
| `fickle sessions`, default rate | **0.056**, from 0.198 | 3 | 0.041, on three seeds | Over | Stays out. **Fails** at this rate, which is below its best |
| `premieres`, default rate (new) | 0.001 | 3 | 0.027 | 5 | In windows |
| `regulars`, default rate (new) | **0.173** | 3 | 0.054 | 6 | **Fails** in windows |
| `tagged visits` (new) | **0.482** | 3 | **0.314**, on three seeds | 63 | **Fails** in windows, and without them |

The lines with one seed gave the first gate's loss to within 0.005, so their other seeds were not repeated. The runs predate the change that gave a server's shards different turns, except for DeepFM, a repeat of `shop` with 64 floats and two seeds without windows. The lines of 16,384 and 65,536 samples were not run again.

## What it misses

`benchmarks/traces/shows.py` was written after the limit was fixed, to find harm that counts cannot see.

- **`regulars`** come back about 15 times, each time in another mood. Their rows are old, so a lookup misses little of their history, but what it misses is the mood. In the simulator neither the damping nor the leases matter. Its best rate is at least 0.2, at which it stays out of windows.
- **`tagged visits`** has one visit's row beside 60 tags, which dilute its lag and move with it. This is at its best rate. Most of the harm is there without windows too, so the leases have [the same blind spot](tagged-visits.md).

The measure from gradients is 10% on the first and 4.4% on the second, against at most 0.7% on `shop`, `ads`, `clicks`, `longtail`, `news`, `rides`, `search` and `tutor` with 1,024 hot rows or more.
**So choosing counts was a mistake that our own family of visits could not show.** The trainers could take that measure with no new state on the shard, if answers also told a sample of cold rows exactly. That was not built, and [the shards now take such a measure](tagged-visits.md#what-was-built).
