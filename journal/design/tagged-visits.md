# Tagged visits, and a slack that suspends itself

**The problem.** The trace [`tagged visits`](earned-stride.md#what-it-misses) cost up to 0.4% of held-out log loss with default settings and no windows, and 0.17% on average. The gate is 0.05%.

**The result.** The cause is the slack, and not the wire or the damping. The calendar takes a row with a long past for one that can wait, but here such rows are the model's memory of the current visit.
No change to the rule for single rows helped enough. So [each shard now measures the harm from gradients](#what-was-built), and suspends the default slack where it finds some.
The trace costs **0.020% ± 0.008** over 24 seeds, and one that we wrote afterwards fell from 0.33% to 0.01%. The standing workloads keep their bits.
The price is that such a table saves no rows, and that [some harmless ones lose their saving too](#what-it-costs-and-what-it-misses).

Rises are in percent over synchronous training from the same seed, and ± is a standard error. Tagged visits have 8 hosts of 32 samples, 16 floats and the best rate, 0.0177. The next three sections predate the change.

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

## What was built

That measure needs each step's own square, which a shard never sees. We looked for a form that needs nothing from hosts.

| Form | Verdict |
|---|---|
| Hosts multiply their gradients with the moves that they later read | Not built. A host sees a row's move only if it uses the row again, and would keep state through drains and resumes |
| The shard multiplies different hosts' sums for a row | Not built. It has no state, but is blind to visits that stay on one host, and to the lacking step |
| The shard keeps sampled rows' last steps in a table of their own | Not built. That table must be copied, saved and restored |
| **Each row keeps one byte of its last step in its header** | Built. The byte travels with the row everywhere |

The byte is the step's projection on random signs. It takes the top 8 of the 28 bits that numbered the row's last move. A round's **echo** is the product of each row's gradient with that step,
for rows that were leased or not peeked at and that moved within their period. It is divided by the product of all gradients with their own steps. The primary works it out before it logs the round,
since a replay over a fuzzy scan cannot see the earlier headers. That costs a second decoding, so a shard measures only until it is sure, and then rests. `shard/src/apply/watch.rs` has the constants.

| Simulated, in percent | Tagged visits | `regulars` | With no tags | `fickle sessions` | `rides` | `sessions` | Frappe | `news` | `shop` | `tutor` | `longtail` | `clicks` | MovieLens | `search` |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The measure above | 6.2 | 3.4 | 2.6 | 1.04 | 0.64 | 0.49 | 0.09 | 0.38 | 0.26 | 0.42 | -0.01 | 0.13 | 0.06 | 0.35 |
| The echo | 4.2 | 3.1 | 2.8 | 0.82 | 0.41 | 0.32 | 0.24 | 0.18 | 0.09 | 0.07 | -0.01 | -0.12 | -0.12 | -0.13 |

**The measure was easy, and the verdict was hard.** On one of 32 shards, a round's echo on tagged visits is a quarter of its own noise. Whole gradients in place of the byte would make that only 0.4.
And the echo fades as other shards suspend, since their fresh rows learn the mood: with no slack at all it is 0.13%. We had expected that it would stay. So the last shards hardly ever fire, and the limit must be low.

d602d286 has these simulators and their runs. Each line has 12 seeds of tagged visits, and 32 shards unless it says otherwise. The last column is the share of shards without slack in the second half.

| Verdict | Held out | In training | Suspended |
|---|--:|--:|--:|
| None | 0.167 ± 0.056 | 0.883 | 0 |
| All shards measure the same 64 steps, at ages 128, 256, 512 and 1,024; limit 1% | 0.071 ± 0.038 | 0.474 | 0.30 |
| ...with 4 shards | 0.035 ± 0.015 | 0.090 | 0.84 |
| Each measures until it is 2 standard errors from 1%, and suspends for 4,096 steps | 0.025 ± 0.019 | 0.102 | 0.75 |
| ...from 0.7% | 0.023 ± 0.013 | 0.063 | 0.82 |
| ...with 128 shards | 0.029 ± 0.019 | 0.129 | 0.69 |
| ...with 32 shards and 2.5 standard errors | 0.025 ± 0.014 | 0.078 | 0.80 |
| **...and at least 32 rounds, with each row's term divided by the root of its uses (built)** | **0.016 ± 0.015** | **0.078** | 0.80 |
| ...with 4 shards | 0.023 ± 0.011 | 0.029 | 0.94 |
| ...with 32 shards, and suspensions of only 400 steps | 0.053 ± 0.034 | 0.255 | 0.48 |

The root gains nothing here. A similar weighting halved the noise on `clicks` and `rides`, and so makes false verdicts rarer. These lost on one seed, and were not run on more:

- Sampling an eighth of the rows all the time suspended 16% of 32 shards.
- Measuring on through a suspension, to need no retry, cannot tell when the moods have gone.

We did not build one verdict for all shards, which would be quicker. It needs a channel through the hosts that does not depend on timing.

Two more rules come from reasoning, and have only tests. Gradients that almost never oppose a step are left alone, since a loss such as `lookup.sum()` would otherwise end all leases in a user's first experiment.
A slack that the user gives is never suspended, which also makes `--slack 0.045` the control.

## On real servers

These have one server, 4 shards and the compact wire, at the rate that is best for synchronous training. Savings and bytes are those of the second half.

| Line | Seeds | Rise | Worst seed | Saving | Bytes a sample | Before, or with `--slack 0.045` |
|---|--:|--:|--:|--:|--:|---|
| Tagged visits | 24 | **0.020 ± 0.008** | 0.099 | 1.03 | 1,142 | 0.17 ± 0.09 on six seeds, saving 1.70 at 858 bytes |
| ...on 32 shards | 24 | **0.018 ± 0.011** | 0.114 | 1.10 | 1,569 | |
| `baskets` | 6 | **0.010 ± 0.010** | 0.047 | 1.00 | 495 | 0.333 ± 0.035, saving 2.56 at 268 bytes |
| `regulars`, default rate | 1 | -0.015 | | 1.00 | 85 | 0.054 |
| `fickle sessions`, default rate | 1 | 0.021 | | | 144 | 0.045 |

We wrote `baskets` after the constants were fixed, and changed none afterwards. Its visits stay on one host and have no row of their own, and its labels are mostly negative.
The quality gate has both traces as lines. It uses 2 shards, and we did not run them there.

**The standing lines keep their bits.** Without windows, `sessions`, `long sessions`, `tutor`, `news`, `rides`, `search`, `shop`, `clicks`, `visits`, `longtail`, `premieres` and three lines of MovieLens
gave the recorded loss to all seven digits, on one seed each. The digests of `standin`, `shop` and `visits` in windows equal those of fa3f4db3, and Frappe's equals that with a fixed slack.
No row lost its slack on MovieLens or `shop` with 32 shards, or on `clicks` without labels.

**Free-running jobs are not measured.** At first they were. On six seeds of tagged visits they then rose by 0.41 ± 0.14, against 0.25 ± 0.10 with a fixed slack and 0.62 ± 0.12 with none.
So the slack is not what harms them there, and **they miss their limit of 0.1 on this trace either way.** We suspect that hosts which never meet drift apart in the trace's time, but did not check that.

**In windows** the same verdict counts as three times the allowed lag, so a job leaves once a third of its shards have reached it. The lag from counts stays, since it sees young rows within a few windows.

| At stride 4, on three seeds | Before | Now | Second half in windows |
|---|--:|--:|--:|
| Tagged visits | 0.482 | 0.035 | 1% |
| `regulars`, default rate | 0.173 | -0.005 | 1% |
| `fickle sessions`, default rate | 0.056 | 0.024 | 1% |
| `sessions` | 0.014 | 0.015 | 1% |

Twelve other lines stay at stride 4, with at most 0.039 on one seed each. The gate now lets `regulars` pass by staying out, as it does the other visits.

## What it costs, and what it misses

- **It cannot tell a mood from steady learning.** Rows that are still far from their optimum also ask again for steps that they have not seen, though that is harmless. Such a table loses its saving for 4,096 steps or more.
- A shard can fire by chance. In simulated runs of 20,000 steps, `clicks` and `shop` each suspended one of 32 shards once.
- All tables of a round share a verdict, if they are of one age. So one table's moods cost the others their saving, and many calm tables can hide one table's moods.
- A retry harms the model again until the next verdict. In a simulated run of 10,000 steps the loss in training rose by 0.035, against 2.5 with no suspension. One seed's held-out loss rose by 0.065, against 0.50.
- Small rounds on many shards decide slowly. We ran no real job with more than 8 hosts or 32 shards, and no DeepFM.
- It does not fire in the test of a rate that is far too low, which stays a known issue. We did not try it on the dense bags of huge steps in windows.
- A shard measured 12% and 21% of the rounds in those two long runs. In four alternating pairs of 1,000 steps of `clicks`, the servers took 1% to 5% more CPU than with a fixed slack, and 3.6% on average. That was a build with assertions on a crowded machine.
