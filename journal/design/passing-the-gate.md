# Passing the gate

[The first runs of leases](leases.md) left two problems. DeepFM missed the quality gate, and the only slack that passed elsewhere, 0.025, saved almost nothing.
Now every line passes, at a slack of 0.045 and with far fewer urgent rows. Three of the five savings that we had aimed for are met. The price is a fifth more bytes for a row of 16 floats.

A *cost* is the rise in held-out log loss over synchronous training, in percent, with its standard error over paired seeds. The gate allows 0.05. There are 8 hosts unless said.
[Tuning](../../benchmarks/results/quality.md#the-evidence) has the final lines. `5cc53f2` has the variants behind environment variables, and `benchmarks/results/gate_variants.csv` their results.

## DeepFM: it was the wire

| Errors of gradients, copies | Adam | Row-wise Adagrad, rate 0.1 | The same, decaying | Bytes a sample under Adam |
|---|--:|--:|--:|--:|
| 10%, 9%, as before | 0.074 ± 0.013 | 0.115 ± 0.020 | | 107 |
| 10%, 3% | 0.075 ± 0.016 | 0.065 ± 0.025 | | 118 |
| 3%, 9% | 0.010 ± 0.010 | 0.057 ± 0.017 | | 120 |
| 5%, 4.5% | 0.027 ± 0.012 | | 0.066 ± 0.007 | 121 |
| 3.5%, 3.2% | | | 0.041 ± 0.008 | |
| **2.5%, 2.25%** | **0.010 ± 0.010** | | **0.025 ± 0.005** | **136** |
| `f32` | 0.006 ± 0.005 | 0.015 ± 0.005 | | 530 |

The cells have 64 to 193 pairs. Adam suffers only from the gradients' error, and row-wise Adagrad from both. `clicks` with a decaying rate fell from 0.050 to 0.012.

Each halving costs a bit for every float, which would be dear for wide rows. But a model adds up a row's floats, so their errors cancel the better the more there are. With 64 floats
and the old errors, DeepFM under Adam costs 0.028 ± 0.012, `clicks` with a decaying rate 0.019 ± 0.006, and `shop` nothing. So the errors now shrink in proportion to the width, and rows of 64 floats
or more travel as before. I first let them shrink with its root, which is what independent errors would suggest, and the decaying line above refused that. Only 16 and 64 floats were measured.

## The product did not need more slack than the simulation

That was our guess, and it was wrong. I wrote a small simulator of the calendar, with no wire, to try designs in seconds. At a slack of 0.055 it saved what real servers did, and lost about as much
on the very lines that had failed. The first simulation had simply never run those lines. They have three different causes.

| Simulated, `slack=0.055`, at the default rate | MovieLens, fields repeated | Frappe | `rides` | MovieLens at its best rate: saving |
|---|--:|--:|--:|--:|
| Real servers, for comparison | 0.188 | 0.137 | 0.138 | 1.13 |
| The calendar | 0.195 | 0.087 | 0.096 | 1.12 |
| No row is served late | 0.161 | 0.097 | 0.048 | 1.13 |
| A row steps as soon as all hosts together hold a batch, which no host can know | 0.192 | 0.084 | 0.030 | 1.12 |
| A host pushes early at a quarter of a batch | 0.190 | 0.084 | 0.034 | 1.12 |
| Adagrad adds each step's own square, and not that of the sum | 0.217 | 0.016 | 0.121 | 1.12 |
| A period of at most 2% of the table's age | 0.152 | 0.025 | | 1.11 |
| `batch - 2 x hosts` | 0.084 | 0.013 | | 1.05 |
| A step on more than a batch is cut to a batch's | 0.185 | 0.094 | 0.116 | 1.12 |
| Damping | 0.062 | 0.112 | 0.066 | 1.12 |
| The pace is at least the row's average | 0.170 | 0.036 | 0.042 | 1.10 |
| **Both of the last two** | **0.057** | **0.051** | **0.029** | **1.10** |

Standard errors are about 0.01, 0.005 and 0.02 to 0.04.

- **In `rides` a row earns a long lease while it is quiet, and then turns hot.** The early push does come too late, as we had suspected. But pushing sooner costs `search` a quarter of its saving.
  It is better not to give the lease: a row's pace now counts as at least its average, `past / rounds`. That needs no constant and no state.
- **With repeated fields the default rate is three times the best, and a long sum overshoots.** Had the row moved in every step, its later gradients would have been smaller. So such a step is now
  damped, by how far it moves the row. This also lowers the rate a little, which flatters a rate that is too high and costs one that is too low. It gains on `search` at the best rate too.
- **On Frappe the default rate is an eighteenth of the best, so gradients keep their direction,** and the square of a long sum slows Adagrad down. Each step's own square would cure that, but needs another float in every push.

Each kept rule is needed. On real servers at 0.045, without the average pace `rides` costs 0.095 ± 0.017 and Frappe 0.072 ± 0.004. Without damping, repeated fields cost 0.105 ± 0.010. With both, all three are under 0.03.

The average has a weakness. It counts only rounds, so a table that one host has trained for long, and that many then take over, earns its leases late. That costs traffic and no quality.

## Why not all five savings

| `slack` | MovieLens | `shop` | `search` | `clicks`: 8 hosts, 64 | Cost on Frappe at the default rate |
|---|--:|--:|--:|--:|--:|
| The aim | 1.1 | 1.2 | 1.2 | 1.9, 1.8 | 0.05 |
| 0.025, by the first rule | 1.01 | 1.06 | 1.05 | 1.59, 1.53 | 0.007 |
| **0.045** | **1.07** | **1.15** | **1.20** | **2.03, 1.95** | **0.027** |
| 0.06 | 1.13 | 1.22 | 1.37 | 2.33 | 0.123 |

That one line stands in the way. Its rows have the counts and nearly the rate of those that `shop` saves on, and a lease may depend on nothing else. Limiting a batch to 1.7% of the row's past
allowed a slack of 0.056, and so 1.11 on MovieLens, but left Frappe at 0.049 and repeated fields at 0.051, for one more constant. Each step's own square came nearest in the simulator: 1.19 on `shop` with Frappe at 0.023,
or 1.22 at 0.044. Real servers lose about 0.02 more there, so that too would sit on the limit. It was not built.

## Fewer urgent rows

A row was urgent if a step brought it 8% of its batch. With 8 hosts a quarter costs about 0.007 more, and together with the larger slack it cuts the peeked rows from 62% to 15% on MovieLens, from 79% to 21% on
`search`, from 64% to 39% on `shop` and from 15% to 6% on mature `clicks`. What remains is mostly rows that have been seen once or never.

I tried to spare those too, unless the host that reads one has just used it. That halved the peeks on `shop`, but took `news` at the default rate from 0.047 to 0.099, since a new story is hot at once and its first gradients came too late for the peek.
Sending them early as well brought it back to 0.055. It needs a signal that does not depend on timing, and only saves rows that are rare, so it was not kept.

## Two mistakes about many hosts

A batch grows with the root of the hosts, because that saves more. I let both new constants grow with it, and 8 hosts could not show that this was wrong.

| `clicks` | As first written | Divided by the root of the hosts |
|---|--:|--:|
| Damping, at 64 hosts and the default rate | 0.086 | 0.039 |
| Urgency, at 500 hosts | 0.04 ± 0.13 | 0.043 ± 0.004 |

With too few urgent rows, single runs of 500 hosts ended up to 0.6% to either side of the reference.

A third mistake was to damp every optimizer. The fault simulator counts updates by adding them up under SGD, and reported them as lost. It was right: the formula is Adagrad's, and now only that is damped.

## How far to trust it

- `tutor` was written after the form of the rules was fixed, and its loss through servers was first seen in the final runs. It costs at most 0.015, and saves only 1.02 to 1.05 times.
- All other lines, and their seeds, helped to choose the constants. The whole gate was run twice, before and after the wire was made finer again and the two mistakes about hosts were mended.
- Frappe with a warm-up had an upper limit of 0.107 after 90 pairs. I then fixed the number at 768, which gave -0.011 ± 0.029.
- The final runs set the last constants through the environment. Nine of them were repeated with those compiled in, and gave the same bits.

## Free-running hosts, and the digest

With a tenth of 64 workers paused and a tenth killed, the others' p99 wait was 0.86, 0.94, 1.05, 1.06, 1.08 and 1.25 times a calm run's, in six pairs on three machines of 8 cores. The aim is 1.2. Calm runs
themselves lay between 55 and 75 ms. With a barrier the wait was 12 s. That was not repeated with 500 workers.

A synchronous job of 6 workers on 3 hosts ended with one digest for each of the three wires: on 18 cores, on 2, on links of 20 Mbit/s, and on 2 cores with slow links and a server killed.

## Three ways to fewer bytes, none kept

| | MovieLens | `shop` | `search` | `news`: 8 hosts, 64 | `clicks` |
|---|--:|--:|--:|--:|--:|
| Sums, for each row pushed | 0.70 | 0.77 | 0.53 | 0.58, 0.31 | 0.55 |
| Rows saved if a row's only writer took its own step, and kept it for 2 steps | 1% | 5% | 5% | 4%, 2% | 0.2% |
| ...for 64 steps | 4% | 7% | 7% | 23%, 12% | 2% |

These were counted in the simulator, at about the default.

- **Sending the backup sums.** A gradient of 64 floats takes about 20 bytes, an exact sum 256 and an `int8` one 66. So even `int8` breaks even only at 0.3 sums a push, and rounds a second time. A `compact` sum
  would save a quarter to two thirds of the backup's bytes, but the primary would have to encode every row, step on the rounded sum, and do the same for every peek, while the trainers wait.
- **Longer leases on mature tables.** With `write_bound=258`, `clicks` saves 2.037 times in place of 2.033 after 32 M samples. The formula limits the leases there, and not the bound. A job a hundred times as long may differ, and can raise the bound.
- **A row's only writer takes its step itself.** It would have to hold the exact row and its state, which `compact` does not send, and keep rows after their use, for 2% to 7% of the rows on most data. Only `news`, whose readers stay on one host, would gain.
