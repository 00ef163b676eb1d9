# Storage: rows in memory, and the log and segments on disk

A shard holds hundreds of millions of rows and touches them at random. It must cost at most 320 bytes a row at
64 floats, never pause while it grows, and come back from a power cut with neither disk use nor restart time
growing with the length of training.

Unless said, figures are from one 8-core virtual machine (AMD Zen 5, ext4) that ran nothing else, and
`make bench-storage` repeats them. A cache miss is dear there, and runs differ by 10% to 20%.

## The index: our own, against hashbrown

20 M rows of 65 floats, uniform ids, batches of 2,048; three runs, or two for the last line.

| | Insert, ns | Longest batch, ms | Hit and copy, ns | Miss, ns | Most bytes a row |
|---|--:|--:|--:|--:|--:|
| hashbrown over a vector | 221-288 | 311-328 | 171-175 | 21 | 327 |
| The same, all slots first and rows prefetched | 220-306 | 322-332 | 131-134 | 19 | 331 |
| Ours, even hash (`0137a31` to `6efab8b`) | 116-219 | 5-22 | 81-107 | 33-37 | 315 |
| **Ours, skewed hash** (`702984d`) | 159-269 | 17-19 | 86-90 | 45-46 | 313 |

One last run, after a bucket's neighbour was prefetched too (`98ba923`), had hits at 119 for ours, 151 for hashbrown and
105 for its two passes, and misses at 37, 17 and 14. So the lead on hits is not dependable.

hashbrown fails two requirements: it stops for a third of a second to double, and that grows with the table; and
it is over 320 bytes. It wins on misses, because its control bytes are dense enough to stay partly in cache.

Ours is extendible hashing with 32-bit tags, the ids living only in the rows. A 16 KiB partition splits by itself.
What remains of the longest batch is waiting for memory, below. Doubling a flat table incrementally was only reasoned
about: it holds both tables for a while, which is over the limit.

With an even hash all partitions split together, so the index swings between 9 and 18 bytes a row, and whole servers
measured 322 at a bad size. Skewing the tags, as spiral storage does, holds it near 13. The price is that some
partitions are always nearly full, and misses got slower. The even hash has the same cost at its worst size, which
this benchmark happens not to end on.

## Memory

A row is 260 bytes of floats, 36 of header and about 14 of index: **310 bytes**. Whole server processes
(`make bench-checkpoint`; 2 servers, 4 shards) hold **317.8 and 318.8 bytes a copy** in two runs with 20 M rows, and 329 with 6 M.

Training adds a cost that does not grow with the table: windows, the feed and buffers came to about 160 MB a replica
with 4 workers. That made 435 bytes a copy at 6 M rows, and would be 0.2% of a shard of 250 M. Windows are bounded by
`window_rows`, at about 600 MB a table and replica, and their memory is reused but never given back.

## The hot path

Nanoseconds a row for one replica, 64 floats, row-wise Adagrad, 10 M rows:

| | Uniform over the table | The same, last three runs | Table in cache |
|---|--:|--:|--:|
| Apply a push | 200-255 | 114-128 | 71 |
| The same into an open window, 50,000 rows | 101-116 | 100-104 | 92 |
| Read as `f32` / as `int8` | 95-128 / 170-234 | 57-61 / 86-93 | 39 / 68 |

The aim was 120 for an apply. The last runs, at `76750fd`, meet it, but they were not alternated with the older code, and the
host may simply have been quieter: we claim no gain. We guessed that page walks
were being serialised, and tried prefetching each row's first line far ahead and the rest later. Four such settings
gave 185-205 against 176 for the plain one in the same series of runs, so it was never committed. Distances of 12 and 24 rows were equal,
and 4 doubled the time. Forcing the lookups inline looked like 12% in that run and like nothing in the next.

## The surprise: getting memory cost more than using it

On a new table, 60% of all processor time was the kernel clearing huge pages, with the shard locked. These machines hand
free huge pages back to their host, and then a first touch takes 18 ms a page: 2,400 ns a row, against 17 for a page that
was in use lately, and 145-210 for small pages. Compaction stalls do the same to a long-running real machine.

1. Chunks that double in size, touched as rows arrive (`6fc518d`): a new row cost 265 or 863 ns, by luck.
2. Chunks of 4 MiB, touched beforehand on other threads (`d8cb4e8`): 259-260 ns. It moves the cost and does not remove it.
   `MADV_POPULATE_WRITE` would have held the address space's lock and needed unsafe code; owning the chunk needs neither.
3. **Time both kinds of page, and take small ones while huge ones cost over four times as much** (`50b2df4`). A new table under
   `standin`, 2 servers and 4 workers, three alternating pairs on a heavily loaded 32-core machine:

| | Thousand samples/s | p99 wait, ms | Servers' CPU-s |
|---|--:|--:|--:|
| Always huge | 41-61 | 215-367 | 34-80 |
| Timed | 72-107 | 43-66 | 27-29 |

Rows that land on small pages stay there and are slower to reach. We did not measure by how much, and over a long
enough run it must outweigh the saving. Where huge pages are cheap, nothing changes.

## The log

We expected applying a row to be its main cost. Appending it was as much: nearly all of that is the kernel finding
new pages, and on ext4 a journal commit for the new length. So trimmed files are kept, up to 1 GiB, and written over.

| 128 KiB a sync | RAM disk: CPU ns per 256 B | ext4: the same | ext4: MiB/s | ext4: sync p50, ms |
|---|--:|--:|--:|--:|
| New files (`0137a31`) | 170 | 333 | 362 | 0.32 |
| **Written over** (`20f9af1`) | 43 | 162 | 660 | 0.15 |

A young log, or one much longer than 1 GiB, gains little. Direct I/O should help there, and was not tried.

**Torn or corrupt?** Each record's header says how far the log had been synced when it was written. Damage is a torn tail only
if no later header says that it had been synced. That left the last synced records with nobody to vouch for them, so each sync
is followed by a 48-byte seal, which the next record overwrites. A seal is not itself synced: after a power cut, a flipped bit
in the very last records can still pass for a torn write. That is a disk rolled back, which the peer exposes.

## Segments: fuzzy and always whole

A segment must be written while pushes go on. Forking or copy-on-write could double memory under this load, and was only
reasoned about. Instead each row carries the index of the entry that last changed it, the scan takes rows as it finds them, and
replay skips what a row already has (ARIES). It costs 8 bytes a row, which incremental checkpoints need anyway. It also forced
windows to lapse by a pure function of row and log, so that replicas may lay them out differently.

The design called for segments of changed rows. We write the whole shard once the log has outgrown it, which bounds
the extra writing by the log's own size and needs no compaction. Segments of changes would write less for a skewed
workload; they were not built.

Syncing the segment every 4 MiB made the log's syncs queue behind it. Starting each block's write-back at once, and
syncing every 32 MiB (`6efab8b`), on a filled table of 4 M rows under `standin`, three alternating pairs:

| | Thousand samples/s | p99 wait, ms |
|---|--:|--:|
| Sync every 4 MiB | 383-438 | 22-23 |
| **Write behind** | 457-469 | 9.4-10.3 |

Throughput still dips while a segment is written: 8-second averages swing by up to a third.

## How we know that recovery works

`crates/store/tests/recovery.rs` flips every bit and cuts every file at every offset, and makes 9,000 power cuts at
random steps, with sectors and names surviving one by one. Everything passed at the first run, which proved nothing, so we broke
the code in eleven ways. Nine were caught. One, a segment finished before the log was synced, got through because the test never
committed ahead of the disk; it does now. The last, dropping the checksum's salt, is harmless, since a reused file's stale
records also fail on their index.

`make fuzz` covers the decoders. It found two overflows in the worker on absurd counts from a server, and a trace header that took a library's parser
exponential time. Its first ten minutes on the shard never made one valid push; we learned that by planting a print, and those
fuzzers now start from sound input.
