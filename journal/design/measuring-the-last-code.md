# Measuring the last code

These are all the runs behind [the page on performance](../../docs/reference/performance.md). Most of that page was still of release 0.4, and several marks of recovery had never been measured.

Each group had a fresh virtual machine of 32 AMD EPYC cores without AVX-512, release builds and PyTorch 2.16. We touched 96 GB of its memory or more first.
Where `6778d184`, release 0.4, is shown, it ran in turn with the new code, and first. Figures are in the order of their runs. A commit names the product's code, and the scripts are those of `c1a914ea` unless said.
After `1b6a0f24` the product took only fixes of bugs, which were not timed.

## The scoreboard

`866a725e` ran `marks.py equal archives bags tables pace`. These are milliseconds a step. A rival is shown in each run's quickest form.

| Line | 0.4 | New | With archives | All-to-all | TorchRec | Loss | Bytes a sample: 0.4; new; archives |
|---|---|---|---|---|---|--:|---|
| `equal-250` | 33.8, 33.2, 33.1 | 33.1, 32.1, 33.4 | 41.2, 40.1, 41.4 | 61.2, 60.6, 58.1 | 61.7, 59.9, 60.2 | +0.012% | 840; 868; 1,096 |
| `equal-1000` | 28.7, 27.4, 26.8 | 27.6, 26.2, 27.6 | 27.6, 26.5, 29.6 | 32.9, 32.3, 34.0 | 41.5, 39.9, 42.1 | +0.012% | 840; 868; 1,095 |
| `equal-uncapped` | 28.2, 26.8, 25.0 | 28.0, 26.7, 26.6 | 27.7, 25.7, 28.1 | 29.8, 27.4, 29.4 | 39.1, 35.4, 38.1 | +0.012% | 840; 868; 1,095 |
| Bags | 98.9, 91.6, 95.8 | 92.2, 92.3, 91.2 | | 233, 231, 229 | | +0.000% | 4,577; 4,687 |
| `many-tables` | 102.1, 101.8, 96.5 | 96.3, 98.0, 96.4 | | 146, 143, 146 | | +0.006% | 4,741; 4,856 |
| `gpu-pace` | 31.8, 29.7, 31.8 | 32.0, 28.6, 32.2 | | 52.4, 51.4, 52.0 | | -0.009% | 457; 477 |

The two builds' losses agree to the digits shown. **No line is slower, and none is clearly quicker:** the old and new ranges overlap on all six.
These jobs end before windows could begin, and before [the slack can be suspended](tagged-visits.md), so they show neither the gains nor most of the costs of those.

`1b6a0f24`, whose product is that of `c1a914ea`, ran `marks.py exact apart`. The machine's cores waited 308 and 425 s for their host in the first pair, and at most 38 s in the others.

| Line | 0.4 | New | Rival | Loss | Bytes a sample: 0.4; new |
|---|---|---|---|--:|---|
| `exact` | 79.3, 72.0, 75.6 | 97.6, 77.9, 75.0 | All-to-all: 104.0, 91.1, 87.7 | -0.003% | 5,157; 5,157 |
| `uncapped` | 51.2, 38.4, 38.5 | 63.9, 37.8, 39.2 | Free rows: 43.8, 30.4, 30.3 | -0.039% | 686; 710 |
| `1000` | 49.7, 44.5, 37.3 | 37.9, 36.3, 38.9 | Free rows: 37.0, 29.4, 33.1 | -0.039% | 686; 710 |
| `slow-servers` | 50.7, 40.4, 38.1 | 45.9, 38.3, 39.0 | The same | -0.039% | 687; 710 |
| `250` | 51.3, 46.0, 42.2 | 43.6, 42.8, 45.4 | Free rows: 34.8, 33.0, 34.8 | -0.039% | 687; 711 |
| `sequences` | Not run | 168 | TorchRec: 455 | +0.001% | 31,985 |

Here too all ranges overlap, and each new median lies within the old range.

Rehearsing the archives' runs showed that `embank.local()` did not start where `EMBANK_TOLERATE=2` was set. It now ignores that variable.

## Delay, and the bytes of windows

`1b6a0f24` ran `python benchmarks delay`, four trials at once on eight cores each. Runs in windows skip the ramp. Each trial's digest equalled that of its undisturbed run.

| Trial | A round in every step | In windows | The undisturbed run's longest wait, ms |
|---|--:|---|---|
| A round trip of 20 ms: a step over the model | 1.60 | 1.07, 1.08, 1.08 | 10, 48, 9 |
| Pauses of 100 ms: the longest wait, ms | 102 | 7, 9, 9 | 7, 42, 45 |
| Pauses of 300 ms, at stride 16 | 293 | 9, 9, 10 | 8, 9, 39 |
| A server is killed | 132 | 7, 45, 9 | 6, 9, 8 |

The waits of about 45 ms came with no fault too, in the second and third turns, and were not traced. [The earlier runs](long-rounds-measured.md) had none.

These ran once, in the first pair, whose machine was contended:

| Job | Figure | 0.4 | Stride 4 | Mark |
|---|---|--:|--:|---|
| 32 hosts on 32 servers at batch 1 | A step over the model | 1.28 | 1.08 | 1.15 |
| | CPU for a step, ms: hosts; servers | 151; 205 | 56; 50 | 0.30 of 0.4's, against 0.4. Against its earlier quiet runs it is 0.40 |
| 64 hosts at batch 512, `--slack 0.75`, the last 50 of 100 steps, 487 hot rows | Bytes a sample | 347 | 645 | **1.86 times,** against 1.3 |

Watching whether to suspend the slack costs little. In one pair of 1,500 steps of `clicks`, with 8 workers at batch 256, the servers took 58.3 s of CPU by default and 56.6 s with `--slack 0.045`.
The jobs did 182,000 and 186,000 samples a second, and had one digest.

## Lost servers

`python benchmarks lost` ran at `fa3f4db3`, before [interrupted copies went on](restarts-copy-no-rows.md) and before balancing gave way to rebuilds. All servers share one virtual disk.

| Trial | Figure | Runs |
|---|---|---|
| `copy` | Seconds of copying: idle | 3.61, 3.87, 4.03 |
| | Under training, after a wait of 1.6 s for the old holder | 4.93, 5.24, 5.92 |
| | Training keeps; its longest step, s | 0.97, 0.97, 0.97; 0.16, 0.20, 0.22 |
| `two` | The stall, s: both full copies are killed and restarted | 10.5, 12.0, 8.4 |
| | Both are destroyed | 10.2, 11.6, 7.7 |
| | Three holders again, s | 25.6, 32.1, 16.4 |
| | Resident MB: the primary; the archive | 3,292, 3,300, 3,353; 93, 58, 96 |
| | MB on each holder's disk | 3,135, 3,133, 3,135 |
| The first form of `newcomer` | Two copies again, s: a first loss; a second, beside a newcomer | 1.51, 1.56, 1.52; 3.78, 3.84, 3.75 |
| `attrition`, ten losses a run, with archives | Steps a second before; after | 17.3, 16.0; 16.9, 17.0 |
| | Training keeps, of the better of those | **0.90, 0.88** |
| | Its longest step, s | 5.3, 2.4 |
| | Three holders again, s: the mean; the most | 6.6, 7.8; 13.7, 9.5 |
| | Verdicts of `slow` | 0, 0 |

- **The archive adds 0.9% to 1.5%** to the memory of two full copies, where the mark is 2%. The 3% to 6% [of small tables](third-holder.md#what-it-costs) were its fixed buffers.
- **Our first `two` was too easy.** The table had been filled with compact gradients, so every holder had 0.54 GB of log and no rows on disk. That gave stalls of 5.64, 6.20 and 6.13 s against restarts of 5.97, 5.96 and 6.62, and an archive of 45 to 49 MB.
  The trial now replaces each holder first, so that the archive has a real base. Files are dropped from the page cache before each stall, but the machine's own host may cache them.
- **`attrition` misses its 0.95, and we do not know by how much the product does.** In the runs that held it and the first two of `two`, the machine's cores waited 716 and 1,571 s for their host, where a quiet run waits under 7 s.
  And each loss writes about 6 GB, for the rebuild and for the replacement, to the one disk that all twelve logs sync on. There was no time to repeat it. The twenty minutes were two clusters of ten.
- One more run of `copy`, at `1b6a0f24`, took 3.67 s idle and 4.92 s under training, which kept 0.97.

### A newcomer was blamed for our benchmark's mistake

The first form of `newcomer` lost one server, added another, and then lost the first one's neighbour. The second rebuild took 2.5 times as long, and we blamed balancing moves to the newcomer.
`67bdb768` was written on that guess, and gives up such moves. It changed nothing: at `1b6a0f24` the times were 1.51, 1.63, 1.52 and 3.73, 3.87, 3.86. **So the cause in that commit's message is wrong.**

The trial had lacked a control. We then ran each case on a new cluster, at `56990806` with files in memory, on a busy machine, where the capped links still set the time:

| Seconds until two copies | Runs |
|---|---|
| A first loss | 1.53, 1.64, 1.65 |
| A first loss, a second after a newcomer joined | 1.52, 1.71, 1.54 |
| The neighbour's loss, with no newcomer at all | 3.89, 3.78, 3.81 |

Two more runs beside a newcomer gave 1.51 and 1.64, with a build that was being replaced, so its commit is unknown.
The mark of 1.5 times is met, at about 1.0. The slow case is the second loss. We guess that several of its copies then come from one server's link, and did not trace it. No gain of `67bdb768` has been measured.

## Plain operations

`python benchmarks operations` ran at `fa3f4db3`, on three shapes that nothing had been tuned to. These are milliseconds. The floor is the median beside the new code.

| Operation | Shape | 0.4 | New | Floor |
|---|---|---|---|--:|
| Import | `tiny` | 65, 59, 50 | 59, 56, 54 | 1.3 |
| | `wide` | 701, 715, 760 | 711, 711, 750 | 827 |
| | `long` | 2,143, 2,250, 2,291 | 2,082, 2,113, 1,978 | 939 |
| Lookup | `tiny` | 0.46, 0.46, 0.46 | 0.48, 0.45, 0.47 | 0.04 |
| | `wide` | 8.5, 9.0, 9.0 | 8.3, 9.1, 8.1 | 4.5 |
| | `long` | 47, 40, 42 | 41, 46, 46 | 11 |
| Update and flush | `tiny` | 2.0, 1.7, 1.7 | 1.9, 1.5, 1.6 | 0.8 |
| | `wide` | 15.6, 15.9, 16.0 | 15.4, 15.6, 16.0 | 17 |
| | `long` | 59, 58, 65 | 57, 59, 57 | 27 |
| Checkpoint | `tiny` | 55, 68, 75 | 60, 70, 59 | 0.7 |
| | `wide` | 217, 243, 229 | 213, 271, 254 | 414 |
| | `long` | 422, 489, 510 | 434, 471, 523 | 470 |
| The next, of one row | `tiny` | 28, 31, 25 | **47, 76, 48** | 0.9 |
| | `wide` | 54, 54, 56 | 54, 54, 54 | 0.8 |
| | `long` | 98, 86, 92 | 72, 82, 79 | 0.7 |
| Restore | `tiny` | 92, 58, 57 | 60, 59, 56 | 1.3 |
| | `wide` | 956, 904, 1,058 | 991, 1,173, 1,071 | 827 |
| | `long` | 3,130, 5,157, 5,387 | 4,659, 5,047, 5,190 | 939 |
| Export | `tiny` | 13, 14, 13 | 15, 13, 16 | 0.7 |
| | `wide` | 320, 366, 399 | 353, 443, 391 | 414 |
| | `long` | 504, 554, 712 | 662, 704, 620 | 470 |
| Publish | `tiny` | 20, 21, 22 | 22, 22, 23 | 0.7 |
| | `wide` | 281, 266, 369 | 290, 314, 348 | 414 |
| | `long` | 362, 406, **3,814** | **4,158, 3,633, 2,363** | 470 |
| A `Reader` loads | `tiny` | 1.4, 1.1, 1.2 | 1.1, 1.2, 1.3 | 0.02 |
| | `wide` | 79, 69, 72 | 75, 74, 67 | 91 |
| | `long` | 442, 499, 624 | 486, 580, 521 | 102 |
| Its lookup | `tiny` | 0.011, 0.008, 0.008 | 0.007, 0.010, 0.013 | 0.001 |
| | `wide` | 9.2, 9.4, 9.2 | 12.5, 9.1, 9.8 | 1.5 |
| | `long` | 58, 61, 66 | 54, 56, 58 | 5.9 |

- **The slow publishing follows the restore,** which then came two operations earlier. We first blamed the gentle pace of transfers. With the restore moved to the end, two runs published in 454 and 576 ms. What the servers are still doing after a restore was not traced.
- **One figure is worse than 0.4's:** a tiny table's second checkpoint takes 20 ms more. It was not traced.
- **The worst gaps on large inputs** are a `Reader`'s lookup, at 6 to 9 times a bare gather that needs no index, and a restore of narrow rows, at 5 times two plain writes. **Neither was fixed.** Small transfers take a fixed 15 to 60 ms.

## One process

These ran at `fa3f4db3` too. `ordinary --steps 20` gave these times over PyTorch's own sparse tables:

| Model | SGD | Adagrad |
|---|---|---|
| `attention` | 1.26, 1.17, 1.23 | 1.02, 0.96, 0.97 |
| `ragged` | 1.06, 1.11, 1.02 | 0.64, 0.60, 0.60 |
| `width-1` | 2.72, 2.78, 2.94 | 1.21, 1.14, 1.06 |
| `accumulated` | 1.65, 1.61, 1.66 | 1.20, 1.25, 1.34 |

The trainer's thread was timed as [before](long-rounds-measured.md#the-scoreboard-is-no-slower), under DDP at batch 16. 26 modules cost **2.4 times one table,** where the mark is 1.3.
That does not repeat [the 2.1](stacked-modules.md) of an earlier run, and the gain over 0.4 is here within the noise. The GPU's path with stubbed kernels was not run again.

| CPU for a step, ms | 0.4 | New |
|---|---|---|
| One table | 2.43, 2.67, 2.82 | 2.35, 2.72, 2.36 |
| 26 modules | 6.12, 6.10, 6.01 | 5.75, 5.15, 6.45 |
