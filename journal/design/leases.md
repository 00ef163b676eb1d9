# Leases on real servers: the gate, and the default slack

The rule for [row leases](../../docs/internals/rounds.md) came from a simulator, which had no network, no lossy wire and one shard. This entry is about its first
4,000 runs through real servers, references included. They chose the default slack, and led to two changes outside the rule. The rule itself did not change then.
[A later entry](passing-the-gate.md) changes it, raises the default, and runs what is listed here as not run.

A *cost* is the rise in held-out log loss over synchronous training from the same seed, with its standard error over the seeds. A *saving* is over each host's distinct rows. The *gate* is a mean of at
most 0.05%, with an upper 95% limit under 0.1%. Runs had one server with two shards, and rows of 16 floats. The best rate was sought in steps of 1.41, on two seeds that were not judged.
At `97fc4ba`, `docs/guide/tuning.md` has every line of the gate, `benchmarks/results/gate.csv` the runs behind it, and `gate_trials.csv` those on the way there.

## The savings are the simulator's

| Saving at `slack=0.065` | MovieLens, 8 hosts | `shop`, 8; 64 | `search`, 8; 64 | `news`, 64 | Long `clicks`, 8; 64 |
|---|--:|--:|--:|--:|--:|
| Simulated | 1.18 | 1.28; 1.19 | 1.51; 1.15 | 1.12 | 2.49; 2.33 |
| Measured | 1.18 | 1.27; 1.18 | 1.49; 1.15 | 1.12 | 2.40; 2.24 |

So the code follows the calendar. No synchronous run counted an unrepeatable event. Ten runs with the final default gave the same digests as an earlier build had given
with that slack as a flag, mostly on other machines. A solo job on MovieLens costs nothing, and moves 32 times fewer rows.

## The wire cost more than the leases

`clicks` at 64 hosts failed, by about as much with any slack. The control with no slack showed why.

| Long `clicks`, 2 or 3 seeds | 8 hosts | 64 hosts | Bytes a sample at 64 |
|---|--:|--:|--:|
| `slack=0`, `compact` | 0.046% | 0.062% | 343 |
| `slack=0.055`, `int8` | 0.008% | 0.018% | 358 |
| `slack=0.055`, `compact` | 0.041% | 0.061% | 227 |
| ...with half the pulls' error | 0.041% | 0.057% | 236 |
| ...with a third of it | 0.037% | 0.060% | 242 |
| ...with half the gradients' error | 0.018% | 0.034% | 237 |
| ...with half of both | 0.017% | 0.027% | 246 |
| **...with gradients' errors of 10%, from 15% and 20%** | **0.021%** | **0.040%** | **232** |

We had guessed the pulls, since hot rows serve many samples. It is the gradients. Our reading is that each host rounds its own sum, so that the noise on a row grows with the hosts.
The last line was kept, and made the separate limit for Adagrad and Adam unnecessary. The experiment is in `416974c`.

That did not cure it all. With a decaying rate, `clicks` at 8 hosts costs 0.050% by default, 0.053% with no slack, and 0.001% under `int8`. It passes by a hair. Halving both errors is the next thing to try.

## Free-running hosts must not prefetch urgent rows

As first built, only synchronous hosts deferred their urgent rows. A free-running host read all rows two steps ahead, and failed. Leases were not the cause: on `shop` at 64 hosts under `int8`, a slack of 0.0001 cost
0.072% and one of 0.055 cost 0.085%, but prefetching one step cost 0.026%. So the shard now defers those rows for free-running hosts too, and they read them just before the step.

Our first form of that was wrong. The host peeked *before* it sent its own part, so hot rows still lacked a step, and overshot at the start of a run. On 4 M samples of `clicks` that cost 1.8%, against nothing with one step of prefetch.

| Slow, paused and killed hosts | Slack | `shop`, 8 | `shop`, 64 | `clicks`, 8 | `clicks`, 64 |
|---|--:|--:|--:|--:|--:|
| All rows prefetched, and the coarser wire | 0.055 | 0.088 ± 0.012 | 0.105 ± 0.015 | 0.253 ± 0.005 | 0.262 ± 0.020 |
| Peek, then push (`ff8c50b`) | 0.025 | 0.044 ± 0.012 | 0.034 ± 0.007 | 0.130 ± 0.045 | 0.102 ± 0.010 |
| **Push, then peek** | 0.025 | **0.026** | **0.029** | **0.047** | **0.046** |

The price is that a free-running step now waits for its host's push and one round trip, though still for no other host. We did not time that.

## The default

| Rise, saving | `slack=0.025` | 0.04 | 0.055 | 0.08 | 0.12 |
|---|--:|--:|--:|--:|--:|
| MovieLens, 8 hosts | +0.010%, 1.01x | +0.016%, 1.06x | +0.031%, 1.13x | +0.048%, 1.26x | +0.082%, 1.45x |
| shop, 8 hosts | +0.007%, 1.06x | +0.011%, 1.14x | +0.013%, 1.22x | +0.019%, 1.32x | +0.030%, 1.45x |
| search, 8 hosts | -0.009%, 1.05x | +0.002%, 1.19x | +0.014%, 1.37x | +0.033%, 1.66x | +0.078%, 2.08x |
| news, 8 hosts | -0.001%, 1.01x | -0.007%, 1.03x | +0.006%, 1.07x | +0.011%, 1.14x | +0.028%, 1.25x |
| clicks, 8 hosts | +0.023%, 1.59x | +0.021%, 1.96x | +0.021%, 2.25x | +0.035%, 2.53x | +0.041%, 2.69x |
| rides, 8 hosts | +0.024%, 1.04x | +0.050%, 1.11x | +0.085%, 1.19x | +0.116%, 1.35x | +0.244%, 1.70x |
| shop, 64 hosts | +0.010%, 1.02x |  | +0.019%, 1.14x |  |  |
| search, 64 hosts | -0.010%, 1.01x |  | +0.012%, 1.09x |  |  |
| news, 64 hosts | -0.012%, 1.01x |  | +0.010%, 1.08x |  |  |
| clicks, 64 hosts | +0.032%, 1.53x | +0.036%, 1.87x | +0.040%, 2.13x |  |  |
| MovieLens, fields repeated, 8 hosts | +0.013%, 1.03x |  | +0.027%, 1.20x |  |  |
| news, default rate, 8 hosts | +0.026%, 1.04x | +0.036%, 1.11x | +0.050%, 1.18x |  |  |
| Frappe, default rate, 8 hosts | +0.007%, 1.01x | +0.045%, 1.05x | +0.137%, 1.12x |  |  |
| rides, default rate, 8 hosts | +0.045%, 1.07x | +0.087%, 1.16x | +0.138%, 1.27x |  |  |
| MovieLens, fields repeated, default rate, 8 hosts | +0.044%, 1.03x | +0.111%, 1.11x | +0.188%, 1.20x |  |  |

The cells have 2 to 96 pairs. A slack of 0.055 reaches every saving that we had aimed for (1.1 on MovieLens, 1.2 on `shop` and `search`, 1.9 and 1.8 on `clicks`), and passes on all the data
that the rule was made on. It fails on `rides`, and at our default rate on three lines. **Where a saving and the gate conflict the gate wins, so the default is 0.025, and it misses all five savings.**

We looked for a fault first. At 0.055, prefetching one step, so that nothing lags, leaves most of the cost: 0.069% of 0.085% on `rides`, and at the default rate 0.101% of 0.138% on `rides`, 0.131% of 0.137% on Frappe
and 0.164% of 0.188% on repeated fields. With no slack those four cost 0.015% or less. So it is the accumulation itself. The default rate is an eighteenth of Frappe's best, and three times that of the repeated fields.
In `rides` a row earns a long lease in its quiet hours and then turns hot. We suspect that the early push comes too late there, since it needs one host alone to hold a whole batch, but did not test that.

Two things weaken this evidence. `rides` was written as data that the rule had not seen, and has now helped to choose the default, so no unseen data is left. And repeated fields at the default rate
stood at 0.050% after 32 pairs, whereupon we ran 64 more.

## Fewer urgent rows: tried, and not kept

A row's first step gives it a pace of one occurrence a step, so every row that was seen once is urgent, as is every row never written. `ae65470` takes the first pace over the table's age,
and as a second step does the same for unwritten rows. These runs had a slack of 0.065 and the coarser wire.

| Peeked, cost | As it is | Once-seen rows | Unwritten rows too |
|---|--:|--:|--:|
| `shop`, 8 hosts | 41%, 0.020 ± 0.003 | 35%, 0.017 ± 0.002 | 16%, 0.021 ± 0.001 |
| Long `clicks`, 8 | 7%, 0.040 ± 0.002 | 5%, 0.042 ± 0.002 | 2%, 0.039 ± 0.001 |
| MovieLens, 8 | 22%, 0.037 ± 0.009 | 21%, 0.037 ± 0.007 | 19%, 0.038 ± 0.003 |
| `search`, 8 | 28%, 0.017 ± 0.003 | 28%, 0.014 ± 0.004 | 27%, 0.019 ± 0.003 |
| `news`, 8 | 59%, 0.000 ± 0.005 | 57%, 0.031 ± 0.009 | 56%, 0.036 ± 0.022 |
| `rides`, 8 | 42%, 0.081 ± 0.015 | 41%, 0.103 ± 0.031 | 40%, 0.135 ± 0.030 |

Once-seen rows are a small part of what is peeked. Unwritten ones are a large part only where the tail is long, and their answers are short. Both forms cost about 0.03% on `news`, where a new row is about to be hot.

## DeepFM

| DeepFM | `compact` | `int8` |
|---|--:|--:|
| Adam | +0.087% ± 0.022 (15 pairs) | +0.032% ± 0.021 (15 pairs) |
| Row-wise Adagrad | +0.073% ± 0.039 (16 pairs) | -0.009% ± 0.019 (15 pairs) |

Two runs of DeepFM that differ only in rounding end 0.07% apart, so these lines need 48 pairs, and we had time for a third of that. Adam has no leases, and row-wise Adagrad saves nothing at this slack, so
what is real in these rises is not due to accumulation. Both are lower under `int8`, by about two standard errors each, which points to the wire again. Its rates are those of earlier work, and were not sought again.

## Not run

- DeepFM with a warm-up, with a decaying rate and at the default rate.
- The other hosts' p99 wait beside stragglers (`benchmarks scale`), and `benchmarks labels` on the new path.
- More than 4 pairs on most lines of `clicks`, and more than one of 500 free-running hosts.
- The gate with several workers on a host. In a synchronous job that should change only the order of sums and the rounding.
- Sending the backup each row's sum, longer leases on mature tables, and letting a row's only writer take its step itself.
