# Benchmarks that show a step's fixed costs

The standing benchmarks had four servers, one table, a new table and a slow model. Each of those hides a cost that a large user pays.
The new cases are `cost`, `waits`, `thread` and `ordinary`, and the scoreboard has two more lines and `--why`.

## What `ab2880d4` costs

Single runs on a 32-core virtual machine, with four of these jobs running at once. CPU for a step, in ms.

| `python benchmarks cost` | A host | Its cache | A server | Creating the tables, s | The first step, s |
|---|--:|--:|--:|--:|--:|
| `260-tables` | 347 | 329 | 25 | 8.1 | 0.9 |
| `800-tables` | 1,374 | 1,327 | 48 | 73 | 1.2 |
| `480-shards` | 32 | 31 | 3.2 | 0.4 | 0.3 |
| `50-hosts` | 6.1 | 5.5 | 27 | 0.1 | 0.1 |
| `mixed-26` | 377 | 363 | 11 | 2.3 | 0.8 |
| `fan-in` | 105 | 69 | 1,917 | 7.9 | 2.5 |

We had believed that the first step of 800 tables took 112 s. Timed apart, the step is quick, and the time goes to creating the tables.

## Where the scoreboard's steps go

Single runs of `765ccd0e` on the same machine, alone, and of `ab2880d4` for `gpu-pace`. Its host had other tenants, and `equal-250` once took 55 ms under `ab2880d4` where it usually takes 38.
A link's time is its bytes over its cap. All figures are ms a step.

| Line | Free rows | All-to-all | embank | A host's link (of it dense) | CPU of a rank's thread (with free rows) | Idle in the lookup |
|---|--:|--:|--:|--:|--:|--:|
| `equal-250` | 25.6 | 64.6 | 37.7 | 28.1 (10.7) | 24.6 (16.9) | 2.8 |
| `equal-1000` | 25.9 | 33.3 | 37.6 | 7.0 (2.7) | 24.3 (19.8) | 3.2 |
| `uncapped` | 38.2 | 47.6 | 51.4 | | 29.8 (25.7) | 6.7 |
| `exact` | 32.9 | 91.1 | 180.5 | 32 (2.7), and a server's 58 | 34 (23) | 100 |
| `equal-1000`, bags | 27.3 | 251 | 170 | 38 (2.6) | 61 (21) | 83 |
| `many-tables` | 41.2 | 135 | 183 | 40 (7.0) | 84 (24) | 72 |
| `gpu-pace` | 12.1 | 56.8 | 46.5 | 15 (0) | 22 (6.4) | 12 |

Only `equal-250` and `exact` are near a link's limit. With bags a server used 435 ms of CPU in a step of 265, and at a GPU's pace 64 in a step of 47. It has two threads there.

## Choices

- **The rival with many tables** has one table for each width, a batch laid out to suit it, and one exchange for all widths. It sums bags' gradients with the sort that removes duplicates.
  That also changes the older line with bags, where its links are the limit. A test holds it equal to plain PyTorch.
- **A GPU's pace needs a model that learns,** or its loss means nothing. A linear model has gradients in one column, which would flatter the `compact` wire.
  A factorisation machine written by hand failed: it took about 20 ms of CPU, and free rows 26.7 ms a step. Without the squares of single rows, and with buffers that are kept, it takes 3 ms.
- **Rates,** by held-out loss of synchronous training. `many-tables`: 0.6642, **0.6611**, 0.6612, 0.6712 and 0.7126 at 0.001, **0.0025**, 0.005, 0.01 and 0.02, against 0.6680 for a constant.
  So its 48 steps learn little, and its loss is a weak check. `gpu-pace`: 0.5126, **0.5009** and 0.5050 at 0.005, **0.01** and 0.02, against 0.6043.
- **`embank bench` leaves the drain out** of its time, CPU, frames and bytes, and reports `drain_s` and `drain_bytes`. Rows still include it. With no warm-up, the gradients that are held at the end
  are thus not paid for. To compare with an older build, give its benchmark the same change.
