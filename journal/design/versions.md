# Versions, and readers of one part

## The problem

An export covered one table, passed every row through one process with its optimizer's state, and had to fit in one reader. The dense weights did not
travel with it. So a table of 9 TB could not be served, and a smaller model was served with rows and dense weights of different steps.

## The files

| Option | Verdict |
|---|---|
| An export for each table, and a manifest over them | 800 tables on 480 shards would be 384,000 files for each version |
| A checkpoint with a smaller type | A checkpoint takes a lock and reads all inherited files to check them, which cannot be done every second |
| **A checkpoint's row file with blocks of weights, and a manifest of its own** | One field in the call that begins a snapshot. The cut, relaying, checksums and S3 were there already |

A file calls a table by its place in the manifest, since a roll-back gives the table another id.

## Bounding the chain

A checkpoint starts a shard afresh after 32 files. If 0.1% of the rows change in a version, that writes 30 times the changes. But a server can take the
changes since *any* recent position, so one new file can stand for the chain's tail, and nothing has to be read back and merged.

These are the bytes written for each byte changed, in a simulation where no row changes twice, with at most 32 files:

| A full chain is cut at | A version changes 4% | 0.1% | 0.01% | 0.001% |
|---|--:|--:|--:|--:|
| The first file that its successors outweigh | 2.4 | 5.2 | 8.8 | 11.3 |
| The first that they outweigh four times | 2.4 | 3.9 | 5.0 | 6.4 |
| **The one that they outweigh most** | 2.4 | 3.4 | 4.2 | 5.8 |

The first was the first guess, and failed its own test. A shard starts afresh once its changes are one to two times its first file. The factor differs by
shard, or one version in 25 would be the whole table. Such a version still waits for its slowest shard. Writing the whole file beside the delta, and
adding it to a later manifest, would avoid that, and is not built.

## Answering for two versions

| Option | Verdict |
|---|---|
| Keep the newest delta apart, and merge it later | Nearly all lookups want the newest version, and would pay two probes. Every row is applied twice |
| **Change rows in place, and keep what they replace** | The newest version costs one probe. Any number of versions work alike |

It also makes a failed version harmless with no undoing: the held versions read through the kept rows, and the shard takes its whole chain next time.
Rows that are as they were are skipped, so a whole file costs little memory. A roll-back needs no rule of its own. If the kept rows outgrow `--memory`,
the reader gives up its versions and goes on in place.

"The last two" is not enough for a set: readers that are two versions apart have none in common. So each asks its peers ten times a second what they hold,
and keeps a version until all have two later ones. A call that names none gets the newest that all have, or it would wait for the slowest reader at
every version. A forwarded call carries the version's random id, so readers of different URLs cannot be mixed.

A part is a range of the hash that picks shards. Ranges of whole shards would give one of four readers a third of six shards.

## Latency

`make bench CASE=versions ARGS="--versions-in /dev/shm"`, on one 32-core virtual machine: two tables of 64 floats, four readers, and four of Triton's Python
clients, each due to call 100 times a second. A call's time counts from when it was due, and includes the client's own work.

| Build | Ids | Median, ms | 99th percentile, ms | Runs |
|---|--:|--:|--:|--:|
| The first, with four readers on eight shared cores | 2,600 | 3.4 to 3.8 | 11.2 to 12.9 | 3 |
| The same | 26 | 1.8 | 10.5 to 13.6 | 3 |
| The same | 26,000 | 16 to 21 | 36 to 54 | 3 |
| With freed buffers kept and no version arriving, on a disturbed host | 2,600 | 2.8 and 4.3 | 4.6 and 6.7 | 2 |
| `369500df`, with both changes below and four cores for each reader | 2,600 | 3.1 to 4.1 | 11.3 to 12.4 | 3 |

The answer is 666 kB, which memory copies in under 0.1 ms. Half of the median is there with 26 ids too: two hops of gRPC, and Python.

- **Page faults.** The first reader took 149 for each call, as the allocator gave every answer's buffers back. It now keeps them, as servers do.
- **The tail was the same for 26 ids, so it was no matter of bytes.** Timers showed lookups waiting up to 22 ms for a shard's lock, though no change held it for over 9.
  The likely cause: `parking_lot` hands a lock over only to those who sleep, and a lookup first yields its processor several times. `turns.rs` counts the waiting instead.
  A change now also finds its rows under the shared lock first, and copies lie in chunks, so that no growing vector is moved under the lock. These three were not timed apart.
- **Tried, in two runs of 4 s each on the disturbed host, against a 99th percentile of 14 and 30 ms:** one thread for calls (28, 30), two cores of its own for each
  reader (18, 26), the following thread at `SCHED_IDLE` (11, 17) or at nice 10 (11, 19). None cured it, and the last two would starve a busy reader of versions.

**These changes did not move the 99th percentile.** We had blamed the lock.

### Where the tail came from

Sorting calls by the age of their version showed that the slow ones all fell in the 0.2 s in which a reader takes the next. These are single runs of 10 s with 2,600 ids, on 32 cores with nothing else running. `e0d2c6dd` has the probes.

| Run | Median, ms | 99th percentile, ms |
|---|--:|--:|
| As it was. This run's host was disturbed | 3.8 | 13.3 |
| The same client, asking only whether the server lives | 1.3 | 3.4 |
| The job publishes elsewhere, so no version arrives | 3.5 | 6.0 |
| The following thread pinned to one core, and those for calls to the other three | 3.3 | 6.0 |
| It sleeps 0.1 ms after each 0.15 ms of work | 3.7 | 7.7 |
| **It yields its core before each 256 rows** | 3.7 | 7.0 |

So with a core of its own a version costs lookups nothing, locks and page faults included. The kernel was waking them on the follower's core, though others were idle. This one is set to pack
threads onto few virtual processors, and we have tried no other. Pinning would take a quarter of the cores from lookups, and put the followers of all readers on a machine on one core. So the follower yields,
for at most half of its time. The run above had no such bound.

Of the 6 ms that remain, Triton's Python client takes 1.6 ms of CPU at the median and 2.7 at the 99th percentile. The four readers together take about 3 ms of CPU for a call, partly side by side.
Their largest item is the hash tables' cache misses, at 18% in a profile on a busy machine.

## Not built

Forwarding rows as `int8`, which would quarter the bytes between readers. Several addresses for one part. Metrics for Prometheus, and the protocol's HTTP form.
