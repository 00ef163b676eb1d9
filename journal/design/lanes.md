# Lanes: a host's step in a few passes

**The problem.** A host's cache kept one small cache for each shard and table: an index, a slab, timers, a block in each part and a clock in each
answer. An almost empty step took 35 ms of CPU on 480 shards, 426 ms over 260 tables and 1,742 ms over 800. Two rounds of tuning that structure had
missed their aims ([cache-speed](cache-speed.md), [host-step-measured](host-step-measured.md)), so we replaced it.
[Architecture](../../docs/internals/architecture.md) describes the result.

Figures marked *busy* are from a 32-core virtual machine that other jobs overloaded. The others are from a quiet one, but are **one run each**, so a
difference under a tenth says little. [Later runs](speed-of-the-flat-step.md) against the last release replace the scoreboard's ratios here. In them the gain on `equal-250` is gone.

## What replaced what

| Before | Now |
|---|---|
| An index and a slab for each shard and table | One index by table and id, one slab of entries, and one pool of floats for each width |
| A batch in and a report out for each table | One of each for a trainer, and one pass that joins all trainers' rows |
| Timers in each shard, scanned | One heap |
| One thread had every socket | A lane has its own, and sends a server one frame for all its shards |
| A block and a clock for each table | One block for each width, and clocks only of tables that somebody else has changed |
| Plan, sum, send and copy out, all inside the wait | Plan and copy out while the model computes. In the wait, sum and send the urgent rows, and patch them |
| No forecasts under `slack=0` | Forecasts, with the same bits |

## Where we left the plan

- **Shards still begin a step one after another.** The plan had one pass over a lane's rows. But then no byte leaves until all are summed, and links are what
  we lack. So a lane's lists are ordered by shard, and each shard has its own calendar. Its rows also stay in the second cache between passes.
- **Entries are dealt to shards in runs of 64, and each shard has its own share of the budget.** With one free list, the order of slots, and so the rows
  that were evicted, depended on the number of lanes. Now the bits do not.
- **About 64 bytes remain for each shard and table.** A synchronous step neither scans nor touches them.
- **A row that is used once still gets an entry and a copy.** A second lookup in the same step must see the same bits, and on `compact` a second read does not give them.
- **A table with 100 rows or more on `compact` has its own block,** since the codec predicts from a table's own gradients.
- **`int8` makes no forecasts under `slack=0`.** They would have changed its digests.

## What each change gained

CPU of a host for a step, in ms (*busy*):

| | 8 servers, 160 shards, 260 tables | 120 servers, 480 shards, one table |
|---|--:|--:|
| `ab2880d4` | 306 | 27 |
| Lanes, with a batch for each table | 45 | |
| One batch for all tables | 28 | 21 |
| The next shard's state is prefetched, and small frames are written together | | 19 |

The wait in ms, as median and 99th percentile, and a host's ns for an id. Each line adds to the one above.

| | `clicks`: wait | CPU | A mature table: wait | CPU |
|---|--:|--:|--:|--:|
| Lanes | 13.2, 20.4 | 376 | 8.0 | 344 |
| Huge pages for the arenas | 11.8 | 370 | 7.2 | 317 |
| Preparing ahead | 12.5 | 395 | 5.0, 11.1 | 304 |
| Bulk work gives way for 40 ms, not 4 | 8.1, 13.2 | 353 | 5.8 | 368 |

Preparing ahead pays where few rows are urgent. On a new table it gave nothing until the bulk work got out of the way of the peeks.

## The right of way

A step's second half sends the bulk of its gradients. It waits until the trainers have their rows, but for how long at most? A step's ms on the scoreboard:

| The most that it waits | `equal-250` | `equal-1000` | `exact` | `250` |
|---|--:|--:|--:|--:|
| 4 ms | 44.3 | 38.0 | 90.7 | 51.4 |
| 40 ms | 41.3 | 35.0 | 80.0 | 47.0 |
| 40 ms if the last round was over when the step came, or else 4 | 36.3 | 34.9 | | |
| The same in a later build, over 140 steps in place of 100 | 44.1 | 32.8 | 83.3 | 46.2 |

We took the last rule: a shard whose round is late is bound by its link, which must not stand idle, and one that had time to spare is bound by the wait.
**Its gain on `equal-250` was noise.** The 44.1 looked like a loss against `ab2880d4`, so we ran that line three times each, in turn:

| | Step, ms |
|---|--:|
| `ab2880d4` | 43.8 (42.7 to 45.9) |
| Lanes | 36.3 (36.0 to 39.8) |
| Lanes that never merge large frames | 38.3 (37.0 to 38.4) |
| That, with a right of way of always 4 ms; always 40; none (one run) | 37.0 (35.1 to 37.0); 37.0 (36.9 to 41.6); 37.2 |
| That, with one lane; with replies that are not gathered (one run) | 36.6 (36.0 to 38.4); 36.6 |

No variant stands out. A host's link is busy for 28 ms, and the slow runs are those in which the trainers' own threads ran slowly.

## Wrong guesses

- **We expected fewer passes to make rows cheaper by themselves.** The first version took 320 ns an id against 366 (*busy*). A quarter of a lane's CPU went to
  misses of the TLB in the shared arenas, and to following a chain of each row's sources. Now arenas are collapsed to huge pages, and sources lie side by side.
- **We took a forecast under `slack=0` to be harmless whatever the loader did.** When a batch broke its forecast, lookups raced to read the rows again, and `compact`
  gave other bits from run to run. A tester found that. Now the step itself reads them, and `tests/jobs/test_reading_ahead.py` tries five loaders with SGD, Adam,
  decay, admission, a limit on rows and a schedule.
- **Lookups that were left when a history ended kept asking** and stalled a job. The simulator found it.

## Each stage beside the machine's limit

A host's ns for an id on `clicks`, from stack samples (*busy*). An id is not a row: a host's trainers name most rows several times, and most are not sent.

| | `ab2880d4` | Lanes | Limit |
|---|--:|--:|---|
| Join, index, plan and lists | 97 | 65 | 20 to 35 for a probe that misses the caches |
| Add gradients, encode, decode and store | 111 | 75 | For a row that travels, 50 to 58 to encode and 39 to 46 to decode. 9 to 18 to read a gradient from another core |
| Copy rows to the arenas | 30 | 29 | 27 to 35 to write a row that another core reads |
| Short names of ids | 24 | 20 | Two cache misses for an id |
| Sockets, wake-ups, faults and the allocator | 70 | 32 | 28 to 55 µs for a wake-up |
| **All, with the rest and the trainers' side** | **370 to 435** | **250 to 310** | **75, estimated** |

The two columns come from different hours and group functions a little differently, so read only the large differences.

## What is missed, and what to try

- **Rows cost 0.7 to 0.8 of what they did, and the aim was 0.6.** The codec, its loops and the short names are now two fifths of a lane.
  A push could name a row by the place that its read got, if the entry kept that place.
  Huge pages for all of the allocator's memory, and so for the rings of names, gained nothing that we could tell from noise.
- **An almost empty step on 480 shards costs 0.7 of what it did, and the aim was 0.55.** A third of it is in the kernel, and a tenth in the allocator. Each server still gets
  a frame for the first parts and one for the last. The first could be left out when nothing is urgent.
- **16 lanes are 1.5 times as quick as 3, and the aim was 3.** They take 1.22 times the CPU. The wait is 2.5 times shorter, but the rest of that step is not the cache's.
- **Against all-to-all** we have 1.40 on `equal-250` (aim 2.0), 1.00 on `equal-1000` (1.25), 1.07 on `exact` (1.1), 1.37 with 200 ids (2.5), 1.36 on `many-tables` (2.0)
  and 2.14 at a GPU's pace (2.0). On `equal-1000` a trainer waits 1.5 ms for its rows, but its own thread takes 25 ms of CPU, against 17 with free rows.
  With 200 ids and with many tables, the servers take 359 and 232 ms of CPU for a step, and the caches 112 and 141.
- Not built: preparing ahead for a lone trainer, and a list of patched rows by which a GPU could copy the others early. Not tried: stores that pass the processor's caches by.
