# The server's threads, and what a row and a frame cost it

This is about everything between the socket and the shard. The rows themselves are in [storage.md](storage.md).

Figures are from one 8-core virtual machine that ran the workers too, with logs in memory, in alternating
runs. Every run is listed. The machine drifted by 10% and more from one series to the next, and the staleness
rules changed in between, so compare only within a table. "Server" is the processor time of all servers for
each distinct row of a batch. All runs are `embank bench --workload standin --rows 2000000 --fill --data
/dev/shm --warmup 50%`, for 10 to 24 s, with 2 servers unless said.

## Who runs a shard

The obvious design gives each shard a thread, and passes requests to it. I reasoned against it and did not
build it: a worker's frame names several shards, so each frame would cross threads twice for each, and its
replies would have to be gathered again. Instead a replica sits behind a lock, and whoever has an input for
it runs it. A read is answered on the thread that took it off the socket. Contending for the lock took about
4% of the worst profile.

Either way a shard uses one core at most. With four workers and no cache, eight shards gave 346 and 378
thousand samples/s where two gave 293 and 307. So `embank up` makes two for each server.

Reports to the coordinators have a thread that takes none of these locks. Each replica's disk has one too.

## The first profile misled me

It said that 77% of the server's time went to the kernel, zeroing huge pages: the first touch of memory is
very slow on these virtual machines. That was real, and storage.md deals with it, but it hid everything else.
With warm memory there were two quite different profiles:

| Share of the server's time | 4 workers, 4,000 rows a push | 100 workers, 40 rows a push |
|---|--:|--:|
| Finding, reading and updating rows | about 26% | about 24% |
| Sending and receiving | 12% | 19% |
| Waking threads | under 2% | about 14% |
| Copying in user space | 11% | 4% |
| Checksums | 5% | 2% |

Most of the rest on the left was the log's files being made and freed. A job of 120 shards is on the right.

## Large frames: stop copying

A gradient was copied out of the worker's frame, into a log record, into the peer's frame, out of that, and out
of the record again on both servers. Now all but the second are views of one buffer (586e35c). Serde cannot pass
a buffer's owner to a field, so a thread-local does; the bytes on the wire are the same, and no `unsafe` is needed.

| 4 workers, `--no-cache` | Thousand samples/s | Server, ns a row |
|---|--:|--:|
| Copies | 288, 267 | 1,052, 1,135 |
| **Views** | 293, 307 | 1,009, 963 |
| Views, and mimalloc | 252, 258 | 1,163, 1,126 |

I had expected mimalloc to win, since `malloc` was 6% of the right-hand profile. It lost there too (2,566 and
2,416 ns against 2,094 and 2,078), and I did not find out why. It is in 4e05673, as a feature.

## Small frames: commit less often

A commit costs two writes, two syncs, two messages and half a dozen wake-ups, however little is in it. Group
commit helps only once the disk is the bottleneck; below that, every push paid for a commit of its own. Now the
primary gathers pushes until it has one from a sixteenth of its writers, or 256 KiB, or 4 ms have passed
(1a96d33). So the wait is a small part of a round, and with under 32 writers there is none. A read that waits
for a push ends it at once.

| 200 workers, `--wire int8` | Thousand samples/s | Server, ns a row |
|---|--:|--:|
| `--batch 8 --step-ms 40`, a commit for each push | 39.3, 39.3 | 2,094, 2,078 |
| **The same, gathered** | 39.3, 39.3 | 1,209, 1,250 |
| `--batch 64 --threads 1`, flat out, a commit for each push | 188, 173, 164 | 632, 687, 724 |
| The same, gathered | 188, 174, 153 | 638, 694, 771 |

A saturated server batches by itself, so there it gains nothing. An earlier pair of saturated runs had it
worse, at 199 and 227 against 231 and 229, with a p99 of 240 ms against 160.

## Small frames: one reply a step

The run at 120 servers showed what was left: it was bound by frames, and each server answered a step twice,
with rows at once and with an acknowledgement a commit later. Now, with 64 workers or more, small replies wait
for each other: for at most an eighth of that worker's last step, and 20 ms.

| 8 servers, 160 workers, `--wire int8 --batch 32` | Thousand samples/s | Frames back, a server and step | p99 wait, ms |
|---|--:|--:|--:|
| Flat out, at once | 120, 141, 135 | 2.0 | 65, 53, 56 |
| **Flat out, together** | 145, 149, 153 | 1.4 | 52, 52, 50 |
| `--step-ms 150`, at once | 30.5, 31.2 | 2.0 | 32, 32 |
| **The same, together** | 33.0, 32.8 | 1.0 | 16, 21 |

These workers prefetch, so they do not notice the wait. One that does not prefetch pays for a commit in each
step; I did not measure that, nor this change at 120 servers. Holding the acknowledgement for the *next* step's
rows would cost no wait, but it would count as an update in flight for a whole step, and slow every flush.

## Latency: short turns

A replica applied all that was committed in one turn, up to 32 MiB, and a backup did so *before* it gave new
entries to its disk. Now a turn is 256 KiB or a quarter of the backlog, and the write goes first (380f9d7).

I first measured this without a cache, saw 291 and 326 against 293 and 307, and threw it out with a commit
message that says it gained nothing. That run is bound by the processors. Caching workers are bound by a chain
of waits, and there it does:

| 4 workers, default cache | Thousand samples/s | p99 wait, ms |
|---|--:|--:|
| Long turns | 391, 392, 384 | 14.5, 14.5, 13.9 |
| The write first | 400, 425, 421 | 13.8, 13.2, 11.7 |
| **And turns of 256 KiB** | 422, 450, 414 | 12.7, 10.8, 12.5 |

The quarter of the backlog was added afterwards, by reasoning: a busy server gives few turns, and fixed ones
would let its backups fall behind.

## What else lost

| Idea | Against | With | Code |
|---|---|---|---|
| Threads of their own for peers, so that commits do not queue behind 200 workers | 231, 229 thousand samples/s; p99 152, 171 ms | 215, 252; p99 340, 315 ms | 4e05673 |
| Answer a frame's reads before its pushes, one shard a server | 399, 415, 424 | 421, 445, 487 | f80ef54 |
| The same, idle shards first, two shards a server (the default) | 486, 422, 417 | 480, 389, 398 | f80ef54 |
| A segment for every four tables' worth of log instead of one, on a real disk | 211, 202; p99 31, 35 ms | 189, 188; p99 51, 50 ms | one factor in `State::save`; not kept |
| Stop glibc from giving memory back | 244, 234 | 237, 241 | `MALLOC_TRIM_THRESHOLD_` |

I was sure of the fourth, as it should write a third fewer bytes. My guess is that trimming so much log at once
overflows the pool of recycled files, and new files cost more than segments do.

## What is left

With four workers the server spends about a microsecond on a row that is pulled once and pushed to two copies.
Over a third of that is in the rows, mostly waiting for memory; then come the sockets, the log and the segments,
at a tenth to a sixth each. A gradient is checksummed five times on its way, which costs 6% and could be once on each
server. At 120 shards the cost is in frames, and [docs/reference/performance.md](../../docs/reference/performance.md) has those runs.
