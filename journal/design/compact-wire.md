# The compact wire

This entry tells of the first codec, which [predicted rows](predicted-rows.md) has replaced. The rules on skipping and on amending copies still hold, though only copies that last are amended now.

On a limited network, speed is bytes on the servers' links. Most of them belong to cold rows that no cache can save, and
every pushed row enters a server twice, once from the worker and once from the primary. `int8` spends 66 bytes on each at 64 floats.

## The codec

A row gets random signs and a Hadamard transform, which spreads a large column over all the others. It is then rounded on an even
grid of 1 to 8 bits, with a random dither that the receiver takes off again. The seed travels once with each block of rows.

An earlier simulation also tried rounding to the nearest level after the rotation, as EDEN does. That has less noise, but a Hadamard
transform is not a truly random rotation. On rows with one dominant column it was biased, cost 1.9% of log loss, and needed a second
transform and a fix that worked only at 64 floats. Dither is unbiased at any width by construction, and at a variable rate it cost the
same 0.016% for 22.2 bytes against 21.6. So only dither was built. A width that is no power of two takes two overlapping transforms, and no padding.

Decoding only adds and multiplies, in a fixed order. A test compares the code with and without AVX2, and pins a digest of both
directions. **It has not been run on ARM.**

## How many bits

The *unit* is 0.15 of the step's typical one-sample gradient. A gradient of `s` units gets `1 + floor(log2 s)` bits a float. One that
is due fewer than two is sent with probability `s / 2` and scaled up, and otherwise takes one byte. The typical gradient is measured
afresh in each step, so one huge batch or a change of the loss's scale affects no other step.

**Skipping nearly went wrong.** The simulation had one scale of gradients, and a first accumulator above zero. But the rows of a long
bag that is averaged *always* have small gradients, and Adagrad makes up for that by dividing by their squares. It cannot make up for
gradients that never came. With half of a table's gradients 100 times smaller, those rows moved **a ninth** as far as under `f32`
in 30 steps (a seventh under Adam). No log loss on our data showed it. Now row-wise Adagrad skips only where the row's own accumulator
shows that its gradients are usually of ordinary size.

The rise in held-out log loss against `f32`, with its standard error: the benchmark's factorisation machine on MovieLens-1M at 64 floats,
one worker and no cache, so that every row is coarse in both directions. Three or four paired seeds. The choice is in bold.

| Optimizer | 2 bits or skipped | At least 3 bits | At least 6 bits |
|---|--:|--:|--:|
| Row-wise Adagrad | +0.007% (0.008), and **+0.006% (0.005)** with that guard | +0.005% (0.003) | +0.001% (0.001) |
| Adagrad | +0.055% (0.010) | **+0.016% (0.006)** | -0.006% (0.003) |
| Adam | -0.002% (0.017) | **-0.018% (0.010)** | -0.010% (0.013) |

Those pull at 4 bits. Under SGD that made the loss wander: -0.03% (0.03), +0.05% (0.03) and +0.15% (0.22) at three rates. We blamed the
gradients, but sending them at 8 bits changed nothing. Pulling at 8 bits gave **+0.004% (0.005)**, so SGD does that. Rows under
8 floats, rows that the cache keeps, and Adam's held steps also get 8 bits.

## Copies must follow the shard

A lone cache never reads a row again. If its copy took the exact steps and the shard the rounded ones, the two would drift apart, and
training would never see the error. They were 3% to 11% apart after 400 steps, in six of eight settings. Carrying the error over to the next push would need
a buffer for every row. Instead the cache decodes its own push and amends its copy, so that the next gradient corrects the error.

## Bytes and loss, from the same runs

Four workers with a barrier and their own caches, two servers, 64 floats, a new table, and bytes counted at the servers' interfaces.
Two paired seeds. For example:

    embank bench --workload shop --workers 4 --barrier --steps 500 --link-mbit 20000 --wire compact --json

| Bytes a sample, `int8` and `compact` | Steps | Into the servers | Cut | Out of them | Rise in log loss (standard error) |
|---|--:|--:|--:|--:|--:|
| `shop` | 500 | 954, 518 | 1.84 | 665, 424 | +0.008% (0.027) |
| `shop`, 3% clicks | 500 | 956, 368 | 2.60 | 667, 321 | +0.009% (0.002) |
| `standin` | 300 | 2,617, 1,336 | 1.96 | 1,783, 1,047 | +0.03% (0.10) |
| `longtail` | 60 | 22,402, 11,960 | 1.87 | 13,415, 7,567 | +0.18% (0.18), over six pairs |

**The aim of 2 times is missed at ordinary click rates.** A pushed row still has 11 or more bytes of id and counts beside about 25 of floats.
Naming it by its place in the pull would remove most of those, and is not built.

The last two rises are too noisy to decide anything. With one worker and no cache a run repeats exactly, and every row is coarse. There `standin`
rose 0.018% (0.000) against `f32`, and `longtail` 0.037% (0.006), half of it from the 4-bit pulls. So wide samples cost more, and `longtail` with
many workers needs a longer trial.

On MovieLens-1M with 8 workers and 8 paired seeds, `compact` was 0.057% (0.006) above synchronous training and `f32` 0.063% (0.005), for 783
bytes a sample against 4,209. With one uncached worker, 16 floats cost 0.010% and 8 floats 0.004%. A lone cache lost nothing, and saved
only a tenth of `int8`'s bytes, since it pushes large sums. No run had a deep model, or more than 8 workers.

## CPU

`cargo bench -p embank-rows`, at 64 floats with AVX2, on a machine whose other cores were all busy: `int8` encodes a row in 53 ns and decodes it in 9,
and `compact` takes 135 and 77. Widths other than 16, 32, 64 and 128 cost up to twice as much for each float. The codec first took 231 and 137,
because the macro that selects wide vectors called large blocks through a function that was compiled without them.

Whole runs on uncapped links have not been timed on a quiet machine, nor has the fall in disk writes been measured. A minute of fuzzing
(`make fuzz-compact`, 2.4 M inputs) found nothing.
