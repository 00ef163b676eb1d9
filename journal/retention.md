# Tables that stay bounded

An embank table only grew, so training without end ran into the memory budget and then stopped. [docs/retention.md](../docs/retention.md) describes what we built.
[extents](extents.md) had already given us an entry that removes rows, tombstones on disk, and versions in generations, but nothing issued that entry.

The aims were flat memory and disk at 90% of the speed, and `min_count=2` storing under half of the rows of `clicks` for under 0.03% of log loss.
**The aims for the loss and for the speed are missed.** All timings are from a machine with a load of 35 to 90 on 32 cores.

## One constraint decided the design

A restart or a new backup replays the log over rows that were copied at different moments. During that replay a row may be missing that existed when the entry was first applied, or the reverse.
So nothing that a table remembers may depend on whether a row is there. Admission is just such a question, and so is the count of rows that a deletion found.
Therefore **the primary decides everything, and logs the decision**: two bits with each pushed row, and lists of ids that are known to have rows.

To know that an id has a row, and has not just been updated, the primary lets the log drain before it logs a removal. That holds writes for one commit for each batch of 4 MB.
The alternative was to track the ids of all entries in flight, on the path of every push.

## Counting ids that have no row

None of the first four was built. They were turned down on paper.

| Option | For | Against |
|---|---|---|
| Admit with probability 1 / `min_count` | No state | With 2 it stores at least half of the rows, and it drops the first updates of popular rows too |
| A sketch of all pushed ids, in the shard's header | Follows from the log alone | The header is rewritten with every extent, and would be hundreds of megabytes |
| A sketch in the primary's memory | About 4 bytes an id | A rebuild or a restore loses the counts, so a synchronous job would not repeat through faults. Saving it needs a new kind of extent and of checkpoint block |
| Exact counts, on which each replica decides for itself | No verdicts in the log | Wrong in a replay, if the count was forgotten after it had admitted a row that is not yet saved |
| **Rows without floats in a hidden table, and verdicts in the log** | Exact. Saving, copying, checkpoints, resharding and eviction all exist already | About 50 bytes an id |

On `clicks` there were 1.3 candidates for each row. With rows of 64 floats the table then takes 53% of the memory, where a sketch would take 44%.
The simulator's mode `admission` shows what that buys: a synchronous job with a `min_count` gives the bits of a calm run through any fault.

## Ages

A timestamp would add 4 bytes to every row of every table, or make a row's width depend on a setting that can change. But a row already names the entry that last changed it.
So the primary logs the elapsed time about once a second, and the shard keeps 1,024 such marks, thinned so that an age is known to within 3%.
A restore starts a new log, so a checkpoint writes each row's time in place of its position, with the top bit set. It is the shard's time in service and not the wall clock:
the state machine needs no clock that two machines agree on, and restoring last week's checkpoint does not expire it.

## Which rows go

The least recently updated rows are the wrong ones, because the hottest rows have the longest leases and so look the most idle. We divide the idle time by the row's occurrences, up to the write bound.
A lease never holds more occurrences than the row has had, so that is a lower bound on the time between its uses.

**We thought that this covered solo caches too, and it did not.** The example in the documentation failed on its first run: its popular row had been pushed once, its cache then held 56 steps, and it was evicted.
A test had already shown the same for a `ttl` below `flush_interval`. The first fix for that read the retention when the table was opened, and so missed a change during training.
Now every answer carries the retention, which takes no bytes for a table that has none. Under a `max_rows` a solo cache holds no more steps than the row has taken, and under a `ttl` it flushes within half of it.

## What else broke

- An absent row read as version 0, so a removal made a version fall. Answers now carry the version of all absent rows. As one number, a later generation's version takes at least six bytes
  beside a `compact` row of about twenty, so it travels as two small ones.
- The jump of the clock looked to a solo cache like somebody else's writes, for which it warns and stops caching. It now tells the two apart by that version.
- A solo cache that steps its copy of a row that is not admitted would serve an update that the shard has dropped. It now pushes such a row and reads it again.
- A checkpoint was whole after any removal, which under a `ttl` is always. A shard now remembers as many removed ids as it has rows, and a restore reads the newest file first.
- The simulator's first 200 runs nearly all failed. Most failed in the checker, which took versions for counts of steps. The others found that an empty table with a short `ttl` logged the time without end.

## Figures

Under drift, with a failover and a restore, the tables took 474 MB at the middle of the run and 486 MB at its end, and the disk 1,862 and 1,769 MB. Without a limit they grew by 68% and 125%.

The servers' processes did grow, from 864 to 1,041 MB. We suspected a leak, and then the allocator, but a low threshold for `mmap` only took a longer run's 859 and 1,028 MB to 853 and 964.
A table of the same size with fixed ids and no retention went from 748 to 1,016 MB, mostly in one step at the checkpoint and restore. So it is not the retention. We did not find out what holds that memory.

Three pairs of runs, one after the other, gave 1.01, 0.85 and 0.50 of the unbounded speed, while the unbounded runs themselves differed by a factor of 1.6.
Four pairs that ran side by side, and so met the same load, gave 0.95 to 0.97. Servers took 14% to 19% more processor time. The walk over the table was 2.7% of a profile of the whole job.
Once [rounds were shorter](shorter-rounds.md), four more pairs in turn, on 14 cores that ran nothing else, gave 0.76, 0.83, 0.93 and 0.70. So the side-by-side figure was too kind: there the load of the machine set the pace of both.
We have not yet timed how much is the wait for a quiet log before each removal, and how much the walk.

| `clicks`, 16 floats, `min_count=2` | Rows stored | Log loss |
|---|--:|--:|
| 32 million samples, 8 hosts, two seeds | 44% | +0.082%, +0.071% |
| 2 million samples, 4 hosts | 32% | +0.155% |
| The same with `slack=0`, on both sides | 32% | +0.173% |
| The same as the second, but the update that admits a row counts double (`2a78a24`) | 32% | +0.243% |

Exact training loses as much, so leases are not the cause: it is the dropped update. We guessed that doubling the next one would make up for it, and that was worse.
What remains is to keep the first gradient with the candidate in a few bits and apply it on admission. That would about double a candidate's size, and we did not try it.

## The checks

The simulator used to exempt a table that loses rows from all but the count of updates. It now holds it to the read bound and to rising versions, and refuses any update from before a row's removal.
Its mode `retention` adds limits that change, and chains of checkpoints across failovers. The audit has a table of its own for this.
Both catch `checkpoint-keeps-removed-rows`, `copy-outlives-row` and `removed-row-loses-version`. Only the simulator was tried on `removed-row-returns`, which needs a flush to extents, and the audit's tables are too small for one.
