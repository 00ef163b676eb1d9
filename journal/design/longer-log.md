# A longer log between flushes

A flush began when the log had grown by a fifth of the rows' size. That suited gradients of 276 bytes. A compact one takes about 25, so flushes wrote over three times as much as the log.

These are single runs of `make bench CASE=wear`, side by side on a 32-core EPYC with one virtual disk. Bytes are for a pushed row on each copy, over one whole cycle of each copy.

| Rows, shards | Share | Log | Extents | Peak disk over the rows | Start after a kill, s | After SIGTERM, s | SIGTERM took, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| 5 M, 2 | 0.2 | 23.3 | 83.6 | 1.77 | 8.6 | 4.8 | 1.1 |
| 20 M, 8 | **1** | 26.8 | 26.9 | 2.91 | 17.8 | 5.6 | 2.3 |
| 4 M `int16`, 4 | 1 | 25.7 | 27.5 | 3.14 | 4.9 | 3.8 | 0.4 |

The difference between the two starts gives 3.3 million replayed rows a second for each copy in the second line, and 2.7 in the first. It is too small to use in the third.
At a share of 1 the flushes write as much as the log, so no share can save more than half again, and each further one costs 1.5 times the rows in disk.

## What shortens it again

| Case | Chosen | Not chosen |
|---|---|---|
| The replay's time | An estimate from pushes, rows and floats, fitted to 3 million rows of 64 a second. Other widths were not timed, and it counts no reads of rows on disk | The log's age, which says nothing about a quiet shard's replay. Timing the real work needs a clock in the replica |
| Little room | A third of the copy's part of the free disk, so the interval falls as the log grows | A switch at a threshold, which makes all flushes overdue at once. For the same reason, an interval that shrinks during a flush hurries it but holds back no write |
| An idle shard | The interval falls evenly for five minutes | A flush after a fixed short pause. A job that evaluates every few minutes would write more than before |
| SIGTERM | One flush beside the handover | Flushing first would delay the handover, which matters more on a pre-emption notice |
| Rows on disk | The share is of the rows in memory | The others were written when they left, so a longer log saves nothing on them |

## Tests that leaned on the default

Three tests of the replica took the share from its default. With the longer log, two had no flush where their scenario needs one, and an expected failure's seed no longer failed.
Their rigs now name 0.2, and the tests of a full disk run at both shares.

Of about 2,400 further seeds of `a_removal_leads_back_to_writes` at each share, seed 2056 fails at 0.2, and 1000361, 1001896 and 1002296 at 1. In each, the other program has left the server a disk of under half its reserve.
No write could be taken anyway, but the shard never falls idle, presumably because a save waits for room. That was not traced further.

A first attempt at the figures above gave none. A run needs about 3.4 cycles, which is four minutes at 20 million rows, and it was cut off at 200 s.
