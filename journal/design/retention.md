# Tables that stay bounded

An embank table only grew, so training without end ran into the memory budget and then stopped. [docs/guide/retention.md](../../docs/guide/retention.md) describes what we built.
[extents](extents.md) had already given us an entry that removes rows, tombstones on disk, and versions in generations, but nothing issued that entry.

The aims were flat memory and disk at 90% of the speed, and `min_count=2` storing under half of the rows of `clicks` for under 0.03% of log loss.
The first version missed all three. The sections on the speed, the servers' memory and the loss say why, and how far each is met now. All timings are from eight cores of a machine whose other 24 were busy.

## One constraint decided the design

A restart or a new backup replays the log over rows that were copied at different moments. During that replay a row may be missing that existed when the entry was first applied, or the reverse.
So nothing that a table remembers may depend on whether a row is there. Admission is just such a question, and so is the count of rows that a deletion found.
Therefore **the primary decides everything, and logs the decision**: a verdict with each pushed row, and lists of ids that are known to have rows.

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

## The speed

Under drift a bounded table first trained at 0.70 to 0.93 of the speed of an unbounded one, in four pairs of runs. Both have the same ids and steps, so the bounded one also pays for rows that it evicted and must make again:
8% more of its reads find no row. Each of its six shards removes about 6,800 rows every 14 steps. A synchronous step waits for its slowest shard, so 860 removals fall on 2,000 steps.

**We blamed the wait for a quiet log, and were wrong.** Timestamps showed that it held up 44 rounds, for 5 ms in all, in a run of 20 s. A synchronous job's log is quiet between two rounds anyway.
So we did not build a removal that is conditional on the row's last change. These were the causes:

| Cause | How we knew | Remedy | Share of the speed after it |
|---|---|---|--:|
| The walk took 70 ns a row. It waited for each header in turn, and dated every row | 5.3% of a profile of the whole job | Prefetch the headers, and pass over rows that are too recent by comparing log positions. Now 25 ns (`4f8051d`) | 0.87 to 0.94, and 0.82 to 0.91 later |
| Each eviction freed a sixteenth of the slots, and a table shrank at a 32nd. So it moved rows and gave back memory, only to grow again | The profile | A table shrinks once an eighth is free (`3f861da`) | Within the noise |
| Each removal makes the clock jump. Hosts then checked their leased copies in the next lookup, with a read that waits for a commit | A build without the jump, which is not safe, ran at 0.97 to 0.98, and the same with it at 0.82 to 0.91 | See below (`e9983e1`) | 0.95 to 0.96 |

For the jump we had three options. Evicting an eighth at a time halves the number of jumps, and gave 0.91 to 0.93, but it leaves more of `max_rows` unused. Adding those copies to the step's peek helps only if the jump is heard of before
the peek, which with a real model it mostly is not. We did not build that one. The third is to use what the read bound allows: a lookup may go by any news that is no older than `max_read_delay`.
So the two steps whose rows are already read go by the clock from before the removal, while reads for later steps check their copies against the new one. That adds no message.
An exact read ends this at once, because it may show a trainer that a row has gone. Without that rule the simulator failed 51 of 250 runs, and with the earlier news dated too late, 89.

Old and new in turn, three times each, with the servers' files in memory, gave 0.75 to 0.84 and 0.95 to 0.96. The p99 of a step's wait was 17 to 20 ms and 12 ms, against 10 ms without a limit.
With files on a disk that others were using, four pairs gave 0.96, 0.96, 0.99 and 1.38. The runs with a failover and a restore gave 0.98 and 1.00, but also 0.72 and 0.68.
We put those down to the machine's load, which moved the same run between 177,000 and 235,000 samples a second. In five more, no step took longer than 0.2 s. Three pairs with their files in memory gave 0.97, 0.90 and 0.92.
On a quiet machine with the files on disk (`84cd502`), three pairs gave 0.94, 0.97 and 0.95, and one with a failover and a restore 1.04. The servers' processes took 868 MB at its middle and 891 at its end.
A removal in each of several steps in a row still makes lookups wait, and so does any removal with `max_read_delay=0`. A solo job always checks its copies at once.

## The servers' memory

Under drift the tables stayed flat, but the servers' processes grew from 864 to 1,041 MB, in one step at the checkpoint and restore. A table without a retention did the same.
We had suspected the allocator, and acquitted it because a low threshold for `mmap` changed little. Its own counts convicted it: each server had about 115 MB free in its heaps where it had had 25, and no more in use.

A server tells glibc to keep freed buffers, [for speed](shard-hot-path.md). But glibc gives each thread a heap, and a restore runs about 25 threads for a moment. Each left 1 to 9 MB in a heap that nobody used again.

| Three servers, MB | Middle of the run | Its end |
|---|--:|--:|
| As it was | 872 | 1,045 |
| `malloc_trim` every 5 s. It does not touch the free end of a thread's heap, which is all that those heaps are | 888 | 1,017 |
| **That, and heaps only for the data threads, which the others share** | 849 | 852 |

A call takes 1 to 2 ms. Training without a limit ran at 280,000 to 282,000 samples a second before, and at 283,000 to 286,000 after, with two data threads in each server.
Twelve runs of the benchmark now end 1% to 7% above their middle, but for one at 11%. They end about 5 s after the restore, which may be before the next call.
A run six times as long rose to 1,010 MB in its first third, while the connections' buffers filled, and stayed there. It had 906 MB after the failover and restore, whose connections were new.

## The loss

At first a candidate kept nothing, and `min_count=2` cost `clicks` 0.082% and 0.071% of log loss, in two seeds of 32 million samples. Exact training lost as much, so the cause was the dropped update and not the leases.
Counting the next update double was worse: 0.243% against 0.155%, on 2 million samples (`2a78a24`).

Before building anything we tried the options in the benchmark's synchronous reference, with one seed (`63c8d63`). What is kept joins the gradient that admits the row.

| What a candidate keeps | Bytes for 16 floats, and for 64 | 16 floats, 32 million samples | 64 floats, 8 million |
|---|--:|--:|--:|
| Nothing | 0, 0 | +0.089% | +0.118% |
| The whole gradient, which saves no memory | 64, 256 | +0.010% | +0.028% |
| Signs, and their mean size | 4, 10 | +0.039% | +0.067% |
| Signs, scaled up to be unbiased | 4, 10 | +0.061% | |
| 48 signs, of random sums of the values | 8, 8 | | +0.076% |
| 3 bits a value, or 4 for the wider rows | 8, 34 | +0.013% | +0.029% |
| The largest value | 3, 3 | +0.031% | |
| **The three largest values** | 8, 8 | +0.011% | +0.051% |

Three other ideas did not help. Rates of 0.03 and 0.05 left the gap at 0.085% and 0.087%. A tenth of Adagrad's first sum left 0.072%, with both sides worse.
Serving zeros for an id that has no row, in training and in evaluation, seemed to halve the gap. But a table without a `min_count` gained just as much from it, and against that one the gap was 0.088%.

We keep the largest values, since they fit a place that was unused: the eight bytes in which a row's header has its calendar. So a candidate is no larger, and no file has a new layout.
Those bytes hold six values of 16, or four of 64, in four bits each. Four bits for every value would be better for wide rows, at two thirds more for each candidate.
The benchmark's model suits this choice, because its linear weight has a larger gradient than its factors. Of a gradient whose values are all alike, four of 64 keep little.

A replay may find the candidate missing, so the primary logs what is kept with each verdict, in eight more bytes. Under SGD nothing is kept.
There the dropped update cost 0.001% at most, at two rates, and the checkers' counting tables need rows that are exact sums.
So the simulator checks kept gradients only by comparing replicas, and faulty runs with calm ones. It failed 59 of 60 runs when each primary changed two bits of them in a way of its own.

| On a cluster, 8 hosts, 16 floats, `min_count=2` | Rows stored | Log loss |
|---|--:|--:|
| `clicks`, 32 million samples, three seeds | 44% | +0.009% in each |
| `clicks`, 2 million, two seeds | 32% | +0.047%, +0.036% |
| `shop`, 8 million, one seed | 40% | +0.023% |

So the aim is met on the long run, and not on the short one, where more ids have been seen only once. With their candidates, those 44% of the rows take 66% of the memory, since the rows are narrow.
Keeping the values costs a job with a `min_count` 2% to 4% of its speed, 5% to 7% more processor time on the servers, and 2% more bytes, in three pairs of runs.

## The checks

The simulator used to exempt a table that loses rows from all but the count of updates. It now holds it to the read bound and to rising versions, and refuses any update from before a row's removal.
Its mode `retention` adds limits that change, and chains of checkpoints across failovers. The audit has a table of its own for this.
Both catch `checkpoint-keeps-removed-rows`, `copy-outlives-row` and `removed-row-loses-version`. Only the simulator was tried on `removed-row-returns`, which needs a flush to extents, and the audit's tables are too small for one.

## The cost of `max_rows`, in full

Four synchronous hosts train on ids that keep drifting, with rows of 64 floats, on a busy machine (`make bench CASE=bounded`). In the second half a server is killed, and a
checkpoint is restored. Sizes are in MB for all three servers together, just after the middle of the run and at its end.

| | Rows at the end | Tables in memory | Whole processes | Disk, with the logs |
|---|--:|--:|--:|--:|
| No limit | 6,043,050 | 2,170, then 3,641 | 2,429, then 4,123 | 1,719, then 4,796 |
| `max_rows` of a tenth of that | 577,776 | 500, then 512 | 860, then 909 | 1,841, then 1,612 |

In a run six times as long, the processes took 1,010 MB at the middle and 906 MB at the end. With no model to wait for, the bounded table trained at 96% of the other's speed, or
more, in four pairs of runs without faults. Through the failover and the restore it was 90% to 100% in five pairs, and about 70% in two others. Its servers used up to 4% more
processor time, and its hosts moved 3% more bytes.
