# The trainer's path: packs, lent buffers, and one backward pass

All figures here are from a busy 32-core machine (load 50 to 110), in CPU time of the trainer's own thread unless said. Repeats differ by up to a
factor of two. The quiet machine's figures are in [the performance page](../../docs/reference/performance.md).

## The problem

At `ab2880d4` a row crossed the trainer's thread twice on its way in: out of the arena, and into the module's output. A gradient crossed it four
times: summed by row, scanned for the vote, divided by the ranks, and copied to the arena. Duplicates were removed on that thread too. Python made
several objects for each table in each call, and each table was its own batch, fetch and report in the group.
`python benchmarks thread` gave 10 ms a step for 26 modules and 50 to 108 ms for a collection of 400 tables, around a model of under 1 ms.

## What was built

| Change | By itself |
|---|---|
| A trainer and its agent each own an arena, and lend each other buffers | No copy of rows or gradients. Taking 13,312 ids' rows costs 0.1 ms, with an agent or without, and 106,000 ids' 0.2 ms |
| The lanes multiply by `1 / ranks` as they add | One pass and one allocation fewer. Not timed alone |
| A thread of the client removes duplicates and announces | Taking 205,000 ids' rows: 1.94 ms unannounced, 0.45 ms announced |
| One kernel for each pass and width | See below |
| The plain API parses its lists natively | 800 tables of 16 ids: `lookup_many` 2.1 ms, `prefetch_many` 1.0, `step` 1.8 |
| The group packs all of a trainer's tables | One order and one buffer for a trainer's step, which the lanes can fill ahead. Not timed alone |
| Counts live with the lanes, and are added up on demand | No report grows with tables times lanes. `rows_moved` became one list for the host |
| One call gets all tables' counts | Closing a job of 800 tables through an agent takes 2 ms, and declaring it 60 ms |

With the PyTorch layer on top, in two runs one after the other, as `ab2880d4` → now:

| ms a step | Batch 16 | With prefetch | Batch 512 | With prefetch |
|---|--:|--:|--:|--:|
| 26 modules | 10.8 → 4.5 | 5.6 → 2.5 | 10.1 → 5.3 | 11.1 → 4.8 |
| 400 tables, from a dictionary | 56 → 3.3 | 72 → 4.6 | 85 → 11.2 | 108 → 11.0 |
| 400 tables, jagged | 50 → 3.0 | 62 → 3.3 | 64 → 9.3 | 85 → 9.4 |

The aims were a third and a fifteenth. Of what is left with 26 modules, native calls are 0.3 to 0.6 ms. The rest is PyTorch's cost for each module and
parameter, and ours in Python. With 400 tables at batch 512, native calls are 3.4 ms, of which the two passes over 205,000 ids are 2.3.

## The backward pass: a wrong guess

The first kernel took one row after another. The client's thread sorted the ids by row, and each sum was made in registers, checked and written
once. That is the least traffic on paper, and the rival in our benchmarks does the same. It lost at every size to the plain way, which reads the
gradient in order and adds each bag to its rows. Commit `08be11c2` has both, switched by `BY_ROW`.

| ms for ids x floats | Row by row | Bag by bag |
|---|--:|--:|
| 26 tables, 13,312 x 64 | 0.96 | 0.44 |
| One table, 13,312 x 64 | 0.59 | 0.38 |
| 100 tables, 160,500 x 16, in bags | 2.1 | 1.3 |
| 26 tables, 106,438 x 64, in bags | 4.2 | 1.4 |
| One table, 207,764 x 128, nearly all distinct | 15.9 | 7.5 |
| 80,000 x 1 | 0.58 | 0.45, and 0.21 with a loop for each feature |

We did not isolate the cause. Row by row reads the gradient at random, and mispredicts the end of nearly every row's terms. Bag by bag has neither.
Rows are numbered by first occurrence, so sums can be zeroed just ahead of their first use, while a table's are still in the cache. The check is then
one more pass over them. Both add in the order of the ids, so the bits are the same.

Prefetching the forward pass's strided output did not pay: 400 tables of 8 floats went from 0.9 and 1.0 ms to 1.3 and 1.7, and wider ones did not change.

**Beside the limit.** 13,312 ids of 64 floats are 3.4 MB to write forward and to read backward, and about 1.5 MB of rows. At the 10 to 15 GB/s that one
core streams here, each pass has a floor of 0.3 to 0.5 ms, by estimate. They take 0.31 and 0.39. One table's pass cannot be split over threads.

## Choices

- **Rows lie in the order of the call, and not by lane.** The design had a stretch for each lane and width. But a table's `.grad` must be one matrix, and
  a trainer should not know the lanes. The price is that lanes share cache lines where rows have under 16 floats.
- **Batches are still recognised by their ids,** table by table, so calls may group tables in any way (`tests/jobs/test_groupings.py`). Naming a pack by a number would save
  sending ids to the agent three times. Through an agent 400 tables cost about 0.3 ms more of the thread's CPU than without, so it was left.
- **A lookup does not wait for the client's thread.** A loop announces step t + 2 just before it looks up step t, so waiting would have put the work back on the trainer.
  Steps do wait, which keeps jobs repeatable.
- **That thread never preempts** (`SCHED_BATCH`). With no idle core, an announcement took 0.35 to 0.9 ms of wall time for 0.03 of CPU, which we put down to its wake-up. The gain was not measured.
- **No fixed ring.** Buffers come in powers of two and the latest is used first, so a job goes round a few page-aligned slots, which a GPU pins when it first sees them.
  A ring would have to block or copy when activation checkpointing keeps rows.
- **`step()` on a GPU.** A flag that the device writes and the agent polls was not built, and `step()` still waits: [packed-layer](packed-layer.md) says why.
- **Exact tables are read two steps ahead, except on `int8`.** That changed their digests on that wire, and not on `f32`.
- **An exact lookup that asks for versions waits for the commit.** Reading exact tables ahead made them peek, and a peeked row came with its committed version, one below its
  value. The audit found that. Counting the step at once would let a version fall when a change of members cuts the round short, and a floor under the version would part it from
  the value again. So a shard flags such rows, and only a lookup that wants versions waits until their round is acknowledged. The PyTorch layer never asks.
- **A host that has left its rounds voids a step that others could object to.** At first it let the step count, so as to lose nothing. The simulator
  (`objections`, seed 64) showed one host taking a step that another had skipped.
- **What a lone process still waits for.** A model with next to no dense part cannot hide its cache. For 80,000 ids of width 1 the lanes took about 21 ms of CPU a step,
  against PyTorch's whole step of 7, and the trainer's two passes 0.4. Solo jobs do not prepare rows ahead.
- **Wake-ups.** A step through an agent is two round trips on the trainer's thread, down from three. Spinning was not tried, since hosts have no idle cores.
