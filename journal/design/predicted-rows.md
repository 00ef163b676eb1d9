# Predicting rows from each other

[The first `compact` format](compact-wire.md) took a little over half of `int8`'s bytes. An 8-bit parameter server with no cache and no second
copy still moved only 1.2 to 1.75 times as many bytes into its servers as we did, and we want to be 2 to 3 times as fast as it is.
This entry replaces that format's codec, which is in `b2497cf`. [Short names for ids](short-ids.md) came with it. The layout of its bytes and its speed have [changed since](faster-codec.md).

## Where the bytes went

We counted every column in the scoreboard's job: 64 workers on 8 hosts, 4 servers, 16 shards, 64 floats and a new table. Pushed columns count twice,
since they also go to the backup. The counts are over the second half of 240, 200 and 70 steps, for each sample.

| Bytes a sample into the servers | `clicks`, before | After | `shop`, before | After | `standin`, before | After |
|---|--:|--:|--:|--:|--:|--:|
| Ids in reads | 45 | 24 | 46 | 26 | 110 | 79 |
| Held versions and flags in reads | 13 | 13 | 11 | 13 | 21 | 20 |
| Ids in pushes, to the primary | 38 | 2 | 37 | 2 | 106 | 4 |
| The same, to the backup | 38 | 20 | 37 | 22 | 106 | 79 |
| Counts and versions in pushes | 35 | 22 | 31 | 17 | 84 | 38 |
| Gradients | 246 | 137 | 238 | 163 | 639 | 322 |
| The state of local steps | 5 | 3 | 3 | 1 | 0 | 0 |
| Envelopes, and TCP as the interface counts it | | 8 | | 10 | | 13 |
| **At the interface** | **420** | **229** | **403** | **254** | **1,066** | **555** |
| Out of the servers | 419 | 232 | 350 | 228 | 933 | 497 |

The columns "before" were counted over the later half of the messages, and scaled to the total. Two things were not as we had assumed. **The outward direction was as busy as the inward one** on `clicks`, because
kept rows were refreshed at 8 bits. And gradients were still 60% of the inward bytes, so short headers alone could not be enough.

## Gradients are not noise

The rotation treated a gradient as 64 independent numbers. We dumped real pushes and looked. A gradient is the sample's error times something
that most samples share, so it is far from that:

| Share of the squares, in one push | `clicks` | `shop` | `standin` | `longtail` | DeepFM on MovieLens |
|---|--:|--:|--:|--:|--:|
| In the largest column | 35% | 62% | 52% | 30% | 32% |
| In the strongest direction | 85% | 68% | 79% | 61% | 35% |
| In the four strongest | 91% | 87% | 89% | 65% | 45% |
| Rows within 17% of the row before | 6% | 8% | 22% | 75% | 0% |

We then tried codecs on those dumps in NumPy, each at the squared error of the old one. Since a dither makes every codec's error white and
unbiased, the same error should give the same loss. Bytes a row, directions included:

| | `clicks` | `shop` | `standin` | `longtail` | DeepFM (200 rows a push) |
|---|--:|--:|--:|--:|--:|
| Rotation, and whole bits | 25.1 | 25.3 | 24.2 | 27.7 | 23.3 |
| One step for all rows, and Rice codes | 21.8 | 19.3 | 20.0 | 24.7 | 19.7 |
| ...less 1 direction | 12.9 | 17.4 | 14.0 | 21.3 | 19.5 |
| ...less 2 | 12.3 | 16.0 | 13.1 | 21.6 | 20.1 |
| ...less 4 | 12.7 | 15.6 | 13.4 | 22.2 | 21.2 |
| ...less 8 | 13.6 | 16.2 | 14.2 | 23.7 | 23.5 |
| No directions, but a row may follow an earlier one | 20.7 | 19.2 | 17.7 | 14.6 | 19.0 |
| **2 directions, or follow an earlier row** | **12.2** | **15.7** | **12.0** | **13.7** | **19.5** |
| 4 directions, or follow | 12.6 | 15.2 | 12.3 | 14.1 | 20.6 |
| ...with a second code for sparse rows | 12.1 | 14.7 | 11.8 | 14.0 | 20.3 |

So the format has up to four directions, and each block takes those that pay for its size. The second code would save 3%, and was not built.
**The deep model gains least,** a sixth where the factorisation machine gains half, and small pushes cannot pay for directions. On a cluster of hundreds of shards expect the last column.

- **One gradient for a whole bag** needs no knowledge of bags. A push keeps its rows in the order of the batch, so a bag's rows are neighbours, and a row that equals its *key* takes one byte.
  That also catches the nearly equal gradients of a factorisation machine. It helps only while a bag has several rows on one shard.
- **No rotation is needed.** With a fixed step, a large column costs its own bits and harms no other. The format is unbiased by construction, as before.
- **Skipping is gentler.** Only the residual is skipped. A small gradient's part along the directions always arrives.

## Pulls

A pulled row is predicted in the same way, after its first values are taken off if it is still near them. Bytes a row in the same trial:

| At an error of 9% of the row | `clicks` | `shop` | `standin` | `longtail` | DeepFM |
|---|--:|--:|--:|--:|--:|
| Rotation, 4 bits | 34 | 34 | 34 | 34 | 34 |
| Rice codes | 32.9 | 32.0 | 32.7 | 33.6 | 31.8 |
| ...less the first values | 25.5 | 20.8 | 24.9 | 12.1 | 31.6 |
| ...and less 4 directions | 18.4 | 19.4 | 19.6 | 13.0 | 33.8 |

**A new table flatters this.** On an old one, whose rows have left their first values behind, only the directions help.

The old rule gave 4 bits to a row that was not cached yet and 8 to the others. That was wrong both ways. Most cached rows are read again at every use, and need no more than
the others. And a coarse copy that was then kept looked stale to the meter, which tightened all budgets: on `clicks` their scale ended at 0.11, against 0.31 with `int8`, and 17% more rows were pulled (one run each).
Now the squared error is divided by the number of samples that the copy will serve, which the shard knows from the row's budget. The scale then ended at 0.29, 0.13 and 0.39 in three seeds,
against 0.35, 0.29 and 0.35, so that may not be wholly cured. An error of 15% in place of 9% saved a tenth of the outward bytes, which are no longer the limit, so we kept 9%.

## Loss

The rise in held-out log loss against `f32`, with its standard error. One worker has no cache, so every row is coarse in both directions and runs repeat exactly.

| Factorisation machine, 64 floats | Seeds | Rise | Bytes against `f32` |
|---|--:|--:|--:|
| MovieLens-1M, row-wise Adagrad | 4 | +0.009% (0.006) | 8.7% |
| ...with 16 floats | 4 | +0.013% (0.007) | 15% |
| ...with a first accumulator of 0 | 4 | -0.018% (0.002) | 9.0% |
| SGD | 4 | +0.015% (0.012) | 7.8% |
| Adam, error at most 20% of a gradient | 4 | -0.007% (0.016) | 17% |
| Adagrad, the old codec | 4 | +0.112% (0.016) | 21% |
| Adagrad, error at most 20% | 4 | +0.069% (0.013) | 15% |
| ...with exact pulls | 4 | +0.076% (0.008) | 18% |
| **Adagrad, error at most 10%** | 4 | **+0.023% (0.006)** | 15% |
| ...and half the absolute error too | 4 | +0.023% (0.015) | 16% |
| `standin` (0.018% before) | 2 | +0.016% (0.009) | 8.4% |
| `longtail` (0.037% before) | 3 | +0.016% (0.002) | 6.0% |

Adagrad divides each column by its own squares, and so magnifies the error in small columns. It and Adam now get the tighter limit. Frappe, which overfits, ended 1.9% *better* (0.2): there the noise regularises.

With 8 caches and 16 floats, the factorisation machine on MovieLens lost 0.025% (0.005) against `f32` in 8 pairs, and it passes [the quality gate](../../docs/guide/tuning.md).
**DeepFM misses that gate with `compact`, as it does with `f32`,** and under row-wise Adagrad by more: 0.24% on 8 seeds, against 0.10% on 32. We looked for the cause with one uncached worker, over 24 pairs against `f32`.
`compact` gave -0.04% (0.04), a third of the pulls' error +0.05% (0.03), and a third of the pushes' +0.02% (0.02). So the format alone shows no harm there, and we changed nothing.
Whether the rest is chance, or comes from the format and the caches together, is not known.

One of the runs above:

    embank bench --trace DIR --workers 1 --batch 1024 --no-cache --dim 64 --optimizer adagrad --lr 0.03 --wire compact --tune compact_column_error=0.2

## Bytes, speed and disk against `int8`

`make bench-wire` repeats these, and `benchmarks/results/wire.csv` has the runs. Bytes are counted at the interfaces, in the scoreboard's job cut short, with one seed.

| Bytes a sample | Steps | `int8`: in, out | `compact`: in, out | Cut in the busier direction | Log loss against `int8` |
|---|--:|--:|--:|--:|--:|
| `clicks` | 240 | 756, 605 | 236, 249 | 3.0 | +0.30% |
| `shop` | 200 | 760, 572 | 251, 223 | 3.0 | +0.004% |
| `shop`, 3% clicks | 200 | 722, 533 | 157, 140 | 4.6 | +0.002% |
| `standin` | 70 | 2,157, 1,614 | 565, 535 | 3.8 | +0.03% |
| `longtail` | 8 | 20,943, 13,302 | 4,627, 2,949 | 4.5 | -0.03% |

Those runs came before the cure for the caches' cost on `clicks`, when its loss varied that much by chance: three other pairs gave -0.14%, +0.26% and -0.12%.
`longtail` had its old labels.

With no cap on the links, 16 workers on 2 hosts ran at **0.88, 0.87 and 0.87 of `int8`'s speed** on `clicks`, `shop` and `standin` (medians of three pairs on 16 cores, each from 0.85 to 0.94).
We had allowed 0.85, and `clicks` first ran at 0.83. Two changes went in together: [short names](short-ids.md) are made without branches, and among several caches a copy is amended only if it will last.
The machine's other cores were busy, and single pairs outside this set were as low as 0.74.

The servers wrote 2.2 times fewer bytes to disk on `clicks` (404 and 184 a sample, one run each). On `standin` it was 4,791 and 481, which overstates it: a shard saves its rows when its log
has grown, and the run was probably too short for `compact`'s log to get there. Only the log shrinks with the wire. Extents hold `f32`.

## CPU, and other processors

At 64 floats a gradient takes 130 to 150 ns to encode and 70 to 80 to decode, about what the rotation took. A pulled row takes 165 and 100, and `int8` 40 and 10 (`cargo bench -p embank-rows`).
The encoder first took 165 and 200, because the compiler unrolled its short loops and then summed lanes one by one. A shard's read first took 470 ns a row, against 170 for `int8`: it computed every row's first
values only to find them useless. It now judges that from the row's length, and with a cheaper initialiser takes 290.

A test pins a digest of both directions at 133 widths, and compares the decoder with no vectors, with AVX2 and with AVX-512. `make test-arm` runs it on ARM under QEMU, where the digest is the same.
`make sim SIM='--mode compact'` attacks a cluster that trains through this format.

## Not built

- **Sending a push to both replicas from the host** would relieve only the outward direction, and the inward one is as busy or busier.
- Adagrad's and Adam's state in a push of local steps still takes two bytes a float, several times the gradient beside it.
- Directions that last from one push to the next would let small pushes use them, but a log entry would no longer decode by itself.
