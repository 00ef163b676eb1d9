# Why the defaults miss the aim on tagged visits

**The problem.** The trace [`tagged visits`](earned-stride.md#what-it-misses) cost up to 0.4% of held-out log loss with default settings and no windows. The gate is 0.05%.

**The result.** The cause is the slack, and not the wire or the damping. The calendar takes a row with a long past for one that can wait, but here such rows are the model's memory of the current visit.
`slack=0` with `wire="compact"` is a remedy, at 1.42 times the bytes. **The rule was not changed, and the issue is open.** No change to the rule for single rows helped enough, unless it ended all savings.
A measure from gradients works in a simulator. It needs new state on the shard, and was not built.

Rises are in percent over synchronous training from the same seed, with 8 hosts of 32 samples, 16 floats and the best rate, 0.0177.

## Controls on real servers

These are `embank bench --barrier` with the setting of `benchmarks/windows_gate.py`. Bytes are for a sample in the second half.

| Run | Seed 0 | 1 | 2 | 3 | 4 | 5 | Mean | Bytes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The defaults | 0.403 | 0.181 | 0.359 | 0.116 | 0.192 | -0.248 | 0.17 ± 0.09 | 858 |
| `--wire f32` | 0.400 | | | | | | | 3,262 |
| `--slack 0.025` | 0.179 | | | | | | | 1,047 |
| `--slack 0.0125` | 0.114 | | | | | | | 1,160 |
| `--slack 0.005` | 0.072 | | | | | | | 1,168 |
| **`--slack 0 --wire compact`** | 0.002 | 0.015 | 0.025 | 0.004 | 0.033 | -0.013 | **0.011 ± 0.007** | 1,218 |
| `--slack 0` | 0.000 | | | | | | | 5,902 |

**The held-out loss is noisy here,** since its samples come from the 600 visits of one moment. Six seeds alone would hardly prove the harm, and the first three overstated it.
The loss in training over the second half settles it. In the simulator below, that rises by 0.81 to 0.94 on each of the six seeds. Use it to compare rules.

## The mechanism

868c0e8f has a simulator of the calendar, with every variant below and all its runs. It has one shard and an exact wire. Its saving on this trace is 1.70, as on real servers, and its held-out rises
are 0.32, 0.13, 0.28, 0.03, 0.28 and -0.14. Lines have seed 0 unless said.

| Simulated control | Held out | In training |
|---|--:|--:|
| The defaults | 0.318 | 0.875 |
| No damping | 0.338 | 0.897 |
| No gradient is held, but rows that are not urgent lack one step | 0.222 | 0.397 |
| ...only those that average under one use a step | 0.196 | 0.290 |
| ...only the others | 0.029 | 0.013 |
| Gradients are held, but no row lacks a step | 0.153 | 0.464 |
| ...only those of rows that average over 0.1 uses a step | 0.120 | 0.395 |
| The same samples in random order, with a random tenth held out | -0.012 | -0.035 |
| The same kind of visits with no tags | 0.003 | 0.089 |

A visit has about 17 samples in 40 steps, and a mood that moves all their labels. The model learns that mood within the visit, mostly in the listener's 60 tags, which all take a step the same way.
The calendar judges each tag alone. Its past is long and one more use hardly moves it, so it gets a lease and is not urgent. Only 2% of the rows are peeked at.
The visit's next samples are then scored by rows that have not learned its last ones, and they ask for the same correction again.

Held gradients and the lacking step each cause about half of the harm, and on different rows. So a cure must shorten leases and also make rows urgent. Lowering the slack does both.

**We guessed twice, and were wrong.** The busiest tags do not oscillate: their lateness costs nothing. Nor does a long bag make the steps too large. A sample's own step moves its logit by about 0.57 times its error,
against 0.65 on `shop` and `clicks`. The harm needs samples that follow each other to agree, which is why shuffling ends it.

## Changes of the rule, simulated

| Change | Held out | In training | Saving | Saving on `shop`; `clicks` |
|---|--:|--:|--:|--:|
| None | 0.318 | 0.875 | 1.70 | 1.23; 1.55 |
| `URGENT_SHARE` 0.1 | 0.193 | 0.593 | 1.70 | |
| A row is urgent while its pace is twice its average | 0.274 | 0.585 | 1.70 | |
| A row's period falls to 1 when its uses exceed the average by a standard deviation | 0.224 | 0.637 | 1.41 | |
| Both of the last two | 0.154 | 0.330 | 1.41 | 1.19; 1.46 |
| Adagrad adds each step's own square, and no row lacks a step | 0.175 | 0.479 | 1.70 | |
| `LEAST_STEP` 0.5 | 0.082 | 0.188 | 1.07 | |
| `LEAST_STEP` 1.3 | 0.044 | 0.060 | 1.00 | 1.00; 1.00 |
| The slack moves by 1% a step, to hold the measure below at 1% | 0.138 | 0.121 | 1.02 | |
| ...at 0.3% | 0.100 | 0.040 | 1.00 | |
| ...at 0.3%, starting from a hundredth of the slack | 0.032 | 0.039 | 1.00 | |
| **The slack is 0 for a while, once the measure exceeds 2%** (six seeds) | **0.031 ± 0.015** | **0.022** | 1.01 | **1.23; 1.55** |

Whatever passes saves nothing on this trace. So the task is to recognise such a table, and to leave the others alone.

**The measure** is the share of a table's progress that its gradients had not seen. For each step of a row, let `s` be the sum of its gradients, `q` the sum of each step's own square, and `eta` its step size.
Add up `eta x (|s|^2 - q) / 2`. For each gradient from a copy that lacked a step, add its product with the old row less the new one. Divide by the sum of `eta x |s|^2`, with both sums fading over 64 steps.

| | Tagged visits | With no tags | `rides` | `news` | `search` | `shop` | `clicks` | `longtail` | Shuffled |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Over the second half, in percent | 6.2 | 2.6 | 0.64 | 0.38 | 0.35 | 0.26 | 0.13 | 0.0 | -0.1 |

The table waits for 512 steps, and twice as long after each further try. A try lasts at least 32 steps. The limit was chosen on seed 0, and all six seeds first exceeded it between steps 242 and 404.
It never fired on the seven traces to the right, so their runs kept their bits. It did fire on visits with no tags, which lose a saving of 1.24 though their held-out loss was unharmed.
Those are one seed each, and `shop`, `clicks` and `longtail` are the simulator's imitations. That `longtail` cost 0.097 held out and 0.024 in training, with or without the measure, at a rate that was not searched. We did not follow that up.

## What is left to do

1. Run the simulator's `latch=.02` on MovieLens, Frappe, `tutor` and `sessions`, and at the default rate. Frappe's gradients keep their direction there, so it may fire. The simulator has at most 8 hosts, no DeepFM and no free-running jobs.
2. Find a form that a shard can compute. It has no `q`: a push would have to carry a host's share, which misses what hosts have in common, and most of a visit's samples are on different hosts.
   The product of a sampled row's sum with its previous step needs nothing from hosts, and [is large on this trace in windows](earned-stride.md#what-it-misses). It was not tried without them. One such measure might serve both.
3. Let the primary log its verdict with the round, as it does a window's lag, and keep it in `RoundHistory`. `Calendar::new` then sets `batch_scale` to 0. Older rounds have no verdict, and replay as before.
   The sampled steps must be replicated too, or a failover would change a job's bits.
4. Rerun both gates, with at least 24 seeds of this trace. The expected failure in `tests/test_bench.py` has only one, which shows little.
