# A benchmark that can be believed

Every claim of speed, traffic or quality here comes from `embank bench`, so its mistakes would be everyone's. These
are the choices in it. Those without figures were reasoned about, not built both ways.

## Counting bytes

The clients' own counts miss replication, headers and retransmission. The machine's loopback counts other programs
too. So the bench starts itself again in a new network namespace and reads the interface's counters there. The same
namespace holds the bridge and the shaped links for `--link-mbit`, and all of it ends with the process, so there is
nothing to undo and no need for root. Where namespaces are forbidden it falls back to the shared loopback and says so.

A check on the method: the PyTorch RPC peer moves 16.0 rows a sample, each as 8 + 256 + 8 + 256 bytes, which makes
8,430. The interface said 8,456.

## Checking versions

The sum of all versions must equal the updates acknowledged. That alone would pass one update lost and another
repeated, and it is the shards' own word. Reading every row back is too slow at 200 million. Replaying the workload
in the collector costs as much as the run. So each worker also counts its updates for a slice of the ids, chosen by
hash and halved whenever it outgrows its room, and the collector reads that slice back row by row. A small run checks
every row. A worker that is about to be killed sends its count first, as an upper bound.

The first test of this check used the planted bug `half-applied-push`, and the check passed: that bug moves versions
correctly and spoils only values. **The bench cannot see wrong values**, except through held-out loss; the audit and
the cluster tests can. The test now plants a push that is acknowledged and dropped.

## The measuring window

Stopping all workers at the end of the warm-up would give one exact window, but it is a barrier, and flushing there
would change what is measured. Instead each worker counts rows from its own warm-up's end, and time, bytes and CPU are
counted from when half of the workers are warm. The last flush is always inside. That overstates steady traffic,
because the window also inherits the warm-up's buffers, so `rows_flushed` says by how much.

## Slow workers

A worker that sleeps nine times its step is not ten times slower on a crowded machine: having slept, it is scheduled
first. So the collector holds each slow worker, between its lookup and its update, until the others have come as far.

## The peer

This was version 0.1's peer. [The scoreboard's entry](scoreboard.md) describes today's.

The PyTorch RPC peer's workers run the same native loop as embank's, with only the store swapped. It gets our
deduplication, where a real one would pay for `torch.unique`; the gradients are lent to it without a copy; it has no
replica, log or index; and it runs SGD while embank runs row-wise Adagrad. With row-wise Adagrad it did 99 thousand
samples/s against 161 with SGD (one run each, busy machine), so SGD is the stronger opponent. On a quiet machine it
does 231 thousand.

At 1,000 Mbit/s the peer used only three quarters of its links, so the capped comparisons run at 500.

## Two things that fooled us

**Fresh memory.** The first `standin` run did 32 thousand samples/s with a p99 of 440 ms, and we suspected the log.
The profile put over half of all CPU in the kernel, zeroing huge pages. On this kind of virtual machine, memory that
the host has not yet backed is touched at 109 MB/s, and memory in recent use at 16 GB/s. With memory touched
beforehand, the same code did 163 thousand. Figures for a growing table on a cloud machine can measure the hypervisor.

**A small process that was not.** Each server and worker was `python -m embank`, which imported NumPy, whose BLAS
started a thread for every core: 32 threads and 30 MB each, and a thousand of them would exhaust the process ids.
Children now skip the package: one thread and 15 MB before they begin.

## A wave that was not a refetch

With 100 workers in lockstep, the step after a failover moved 1.4 times the median on every shard, which looked like
the wave of refetches that the feed is meant to prevent. But a step that lasts a second lets a second's worth of
gradients reach `max_age`, and that accounts for the excess. Pulls are now counted apart, and it is they that the
failover benchmark judges.
