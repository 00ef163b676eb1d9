# Rows of 16 bits

Two copies of 30 billion rows of 64 floats take 19.5 TB of memory, and 256 of a copy's 325 bytes are its values.

## Which format

A prototype trained a factorisation machine under row-wise Adagrad, with rows rounded after each step. *Old rows* are the small fields of `clicks` after a million steps.
These are its figures for held-out log loss over that of `f32`.

| Format | `clicks` | Old rows |
|---|--:|--:|
| **16-bit integers with one power of two for the row** | 0.000% | +0.0004% |
| `fp16` | 0.000% | +0.008% |
| `bf16`, and rounded to nearest | +0.016%, +0.037% | +0.22%, +6.4% |
| 12 bits | +0.003% | +0.064% |
| 8 bits | +0.64% | +8.5% |

Short runs hide the harm, so the gate (`make bench CASE=rounding`) uses old rows, and fails unless 8 bits fail it. Through the shipped rounding:

| Optimizer | Seeds | 16 bits | 8 bits |
|---|--:|--:|--:|
| Row-wise Adagrad | 3 | +0.0008% (+0.0006 to +0.0011) | +8.9% |
| Adagrad | 1 | -0.0007% | +8.0% |
| Adam | 1 | +0.0014% | +1.3% |
| FTRL | 1 | -0.0005% | +7.8% |
| SGD | 1 | -0.0002% | Diverges |

## Choices

| Question | Chosen | Why not the other |
|---|---|---|
| Where the codec runs | In `ShardTable::change`, around a closure on floats. The store holds opaque `u32` words | A 16-bit kernel for each optimizer would be five more loops that must agree with the peek's. With `f32` words, a forgotten decode would compile |
| The random bits | The row's id and age | The step would need a second rule for plain pushes. A log position depends on timing, which is now a planted bug |
| Values that are set | To the nearest level | At random, the same state dict loaded twice would give other rows, and a load of other rows shuts trainers out. `convert` also compares a table with its weight |
| The scale | An `i16` exponent after the levels | With an `f32` scale, a row of one value would be larger than in `f32` |
| Checkpoints and loads | `f32`, as before | Stored words would make them 42% smaller. But exports, verification and restores would each need the codec, and a change of storage its own pass. Now that is one assignment |
| A solo cache | Steps its copies in `f32` | On the `f32` wire it pushes whole rows, so the shard's row is one rounding away. On a lossy wire the roundings of its pushes add up at random: an estimated 0.3% of the largest value after a million steps, beside that wire's 3%. Not measured |

Adding the dither to a level near 32,767 in `f32` would round the dither to 1/512, and sometimes move a value that is already on the grid. So it is added to the fraction alone.
Near `f32::MAX`, rounding up would give infinity, so the top grid saturates.

## What it costs

On a quiet 32-core EPYC. Two servers with 40 million rows took 198.5 bytes of resident memory for a copy. One run of `hot_path` with 5 million rows, in ns a row:

| | `f32` | `int16` |
|---|--:|--:|
| A round, as in training | 252 | 285 |
| A plain push | 181 | 229 |
| A read with leases | 216 | 208 |
| A peek at hot rows | 110 | 110 |
| Bytes counted for a row | 318 | 195 |

A read waits for three or four cache lines in place of five or six, which pays for its decoding. A step does not gain that back: the largest value must be known before any is rounded, so decoding,
the step, that reduction and encoding form one chain. Interleaving two rows might hide it, and was not tried. A whole job on uncapped links kept 0.979, 0.976 and 0.927 of its speed in three alternating pairs of 6 s.

Two jobs that were not tuned to miss the aim of 0.95, in three pairs of 3 s on `clicks`: 0.928 (0.923 to 0.968) with 8 floats, and 0.930 (0.918 to 0.940) with 100 under Adam.
They were not profiled. Both widths end in values that are rounded one by one, and Adam's state is copied out and back in each step.
