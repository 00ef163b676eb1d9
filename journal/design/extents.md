# Extents: saving only the rows that changed

Version 0.1 wrote a whole shard to one file, a segment, once the log had outgrown the shard ([storage](storage.md)). That was simple and
wrote little, but a review at larger sizes found three faults. The disk peaked at 4.2 times the rows: the old segment, the new one and
a log of twice the rows. A restart replayed that log, and took 26 to 43 s at 16 M rows. And a log could not be trimmed without room for a
second segment, so a full disk stayed full. Rows could not be removed either. [docs/internals/storage.md](../../docs/internals/storage.md) describes what replaced it.

## Libraries

What we need is unusual in one way: **all rows are in memory, and the disk is read only at a restart, from end to end.** A key-value
store pays for lookups by key, with sorting or with a tree, and finds its garbage by reading its own files. We need neither.

We ran two, with default settings, on a million rows of 296 bytes. Each got the same sorted batches of changed rows that our flushes
write under Zipf ids. This was a throwaway program, run once on a busy machine, so trust the bytes more than the times. The libraries' times include
their system calls and making the values, and ours includes neither; writing costs us about another 150 ns, going by the log's figures.

| | Bytes written an update | Peak disk over rows | CPU an update, ns |
|---|--:|--:|--:|
| fjall 3.1 (LSM tree), by its bulk ingestion, which skips its own log | 271 | 3.46 | 610 |
| redb 5.0 (copy-on-write B-tree) | 1,048 | 1.85 | 3,450 |
| **Extents** | 242 | 1.41 | 200 |

- **fjall** writes about as little as we do, but held too much disk, and reading it all back cost 1,260 ns a row. Tuning might mend the
  first. It also compacts on its own threads and uses the real file system, so our simulator could not cut its power.
- **redb** takes a custom back end, so it could be simulated. It rewrites a page for each changed row.
- **RocksDB** (not run) is fjall's design with a C++ build. DeepRec left LevelDB for a hashed log of its own.
- **SlateDB** (not run) is an asynchronous LSM tree for object storage, and **foyer** (not run) is a cache, which may drop entries.
  foyer is worth another look for a tier on SSD.

So extents are ours, over `zerocopy` and `crc-fast`.

## The design, and the two that we only reasoned about

**Rewriting ranges of slots in turn** needs no compaction, and the disk holds just the rows and the log. But hot rows are scattered, so
every range is always dirty. With a log of a fifth of the rows it would write five bytes for each byte of log, whatever the traffic.

**A ring of deltas, with a hand that rewrites one range of hashes in each pass,** needs no record for each row, and tombstones expire by
themselves. But it rewrites rows that have just been written, about 3 bytes for each changed byte against 1.8 under even traffic,
and each pass would read every row's header to find its hash.

**We chose a log-structured store that compacts from memory.** Two bytes for each slot, apart from the rows, say which extent has the
row's latest copy and whether it has changed since. A push sets one bit there. A flush or a compaction sweeps those bytes and touches only the rows
that it wants. The emptiest extents are compacted first, and their survivors go to extents of their own, so cold rows settle.

Three details carry the safety argument, and each has a test that fails without it:

- A changed row still counts as live in its old extent until it is saved again, because the replay starts from that copy.
- A tombstone names the entry that removed the row. A flush can write a row that has come back before it writes the tombstone of its former life.
- A tombstone stays while any older extent does. When tombstones reach a 32nd of the rows, the oldest extents are compacted to release them.

Any mix of rows that are newer than the replay's start is a valid state. So a manifest can follow every extent, even in the middle of a
flush, and that is what lets a nearly full disk make progress.

## What it writes

`cargo bench -p embank-shard --bench extents` counts the bytes that go to extents for each update of a row of 64 floats. The log takes another
276 with the `f32` wire, and 86 with `int8`. Both shares are of the rows' size.

| Log between flushes | Garbage | Peak of extents | Zipf, `f32` | Zipf, `int8` | Even, `f32` | Even, `int8` |
|--:|--:|--:|--:|--:|--:|--:|
| 0.2 | 0.2 | 1.21 | 344 | 184 | 610 | 347 |
| **0.2** | **0.4** | **1.41** | **242** | **139** | **441** | **281** |
| 0.2 | 0.6 | 1.61 | 206 | 130 | 371 | 263 |
| 0.1 | 0.4 | 1.41 | 296 | 194 | 504 | 385 |
| 0.4 | 0.4 | 1.41 | 173 | 101 | 357 | 189 |

The log peaks at one and a half times its interval, so the last line and the third would reach or pass twice the rows. We took the
line that writes least of those with slack.

**We expected extents to write less than segments, and they write more.** A segment cost about 0.8 bytes for each byte of log: 220 and 70 in
this table's terms, whatever the ids. Under Zipf ids that is nearly a tie with `f32`, though the real runs below wrote 42% more. With `int8` the disk takes 225 bytes an update where it took 156, and
with even ids 367. A short log and a small disk are bought with writes. Only a table most of which is idle writes less than before.

## The flush that fell behind

At first a replica saved one block in each of its turns. On a machine with three runnable threads for each core, turns were few and each logged
megabytes, so the log of a 590 MB shard reached 600 MB and the disk 2.6 times the rows. A flush that is behind now does work in proportion to what was
logged since its last turn. Under the same load the log stayed under 310 MB, and the disk at 1.98.

Nothing slows writers down for a flush. Extents and the log share one thread, so a slow disk delays both, but at most one extent goes with
each sync of the log. A load that logs more than about 5 MB a sync for long would still lengthen the log.

## Against version 0.1

`make bench-restart`, on a 32-core virtual machine that ran nothing else. Three servers with 12 shards share one disk, and eight workers without a
cache push Zipf ids as `f32`. Version 0.1 (`7b446d1`) and extents (`c43cd27`) took turns, three runs each: the median and the range. The last column
is one run, at the largest size that the disk held. Every run ended with the rows' versions adding up to the updates made.

| | 0.1, 20 M rows | Extents, 20 M rows | Extents, 40 M rows | Aim |
|---|--:|--:|--:|--:|
| Peak disk over rows | 3.66 (3.61-3.67) | 2.03 (2.01-2.06) | 1.85 | 2 |
| Restart of all servers with cold caches, s | 9.8 (9.4-10.0) | 7.2 (6.4-7.3) | 13.8 | |
| The same, over the time to read the rows' bytes | 1.9 (1.7-2.1) | 1.2 (1.0-1.2) | 1.05 | 2 |
| Rebuild of one server under load, s | 20.5 (17.4-22.6) | 20.3 (18.8-23.3) | 39.6 | |
| The same, over the time to write its rows' bytes | 11 (8-12) | 9 (8-10) | 8.5 | 2 |
| Training's speed during it | 0.53 (0.44-0.87) | 0.64 (0.56-0.95) | 1.40 | 0.85 |
| Million updates a second | 1.11 (1.10-1.31) | 1.44 (1.27-1.45) | 1.20 | |
| Bytes written for an update, on each copy | 415 (408-422) | 588 (584-590) | 580 | |

- **Peak disk** meets its aim once a shard has about 1 GB. At 20 M rows a shard has 490 MB, and the log's least interval and its files of 32 MiB weigh more.
- **The restart** meets its aim, but the ratio flatters it. A restart reads about 1.6 times the rows, so 1.05 shows that this virtual disk can
  go faster than our probe found. Against a true limit, expect 1.6 or more. We could not try 100 M rows on a server; here each held 27 M.
- **The rebuild misses its aim, and is no faster than before.** Extents did not change how a copy is sent. The likely cause, which we did not confirm,
  is that training alone wrote 1.7 GB/s to a disk that takes about 1.8, and a copy moves eight blocks for each sync of the log. The share of speed kept
  rests on a baseline of 8 s, and as 1.40 shows it is mostly noise. It needs servers with disks of their own.
- **Training** was not slower here, though the two commits differ in much besides storage. On a machine with four runnable threads for each core, and shards of
  390 MB, it was: 0.86 to 1.09 M updates a second against 1.15 to 1.51. The disk peaked at 2.3 times the rows there, against 3.8.

## How we know that it is safe

- `crates/store/tests/recovery.rs` flips every bit of every file, cuts each at every offset, and makes 9,000 power cuts, now with extents
  that are kept, replaced and abandoned.
- `crates/shard/tests/shard/extents.rs` makes 9,000 more while rows change, are removed and come back and tables are dropped. Each restart must
  give the same bits, and the run goes on from the restarted shard.
- They passed at once, so we broke the code in twelve ways, such as leaving out each sync. Ten were caught. One was harmless: a removed row's window
  lapses by itself. One showed that no test removed a row under a checkpoint, and now one does. Two more bugs stay planted.
- The fuzzer found that an extent with another format number stopped the server. Under a manifest of our own format it is damage, and now counts as that.

## Not done

- Rebuilds and checkpoints still scan memory. They use the same blocks, and a new copy is written straight into extents, but nothing sends the files.
  A delta for serving could be the extents of some flushes, but compaction deletes those, and tombstones are kept only for restarts.
- Nothing issues `LogEntry::Remove` yet, so the cluster's simulator never removes a row. A row that comes back starts at version 0, an incremental
  checkpoint does not name removed rows, and a table's memory is reused but not given back. Expiry has to settle these.
- A cold extent is never read between restarts, so it could rot unnoticed on both servers. Segments were rewritten all the time. A slow scrub is wanted.

## Later: scrubbing, back-pressure, removals and 100 M rows

This settles the list above, but for the first item: [rebuild](rebuild.md) says why extents are not sent.

**A scrub** reads the manifest, the extents and the log back once a day. The first idea was to treat damage as a restart does, by dropping the copy and fetching a new one.
But the rows are in memory, and the other server may be the one that is missing. So a damaged extent is just compacted, a damaged manifest written again, and a damaged log flushed and
trimmed. Memory has no tombstones, so for an extent of those, all older ones are compacted. The log matters too: an idle shard never trims it, and one bad record there costs the whole copy.
In the simulator every file of both holders rots and then the power fails. Without the repair that shard never comes back.

**Back-pressure.** Writes wait while either holder's flush is more than half its work behind its pace, which bounds the log at 1.75 intervals. Each eight bytes saved allow one more
of log, so that a long compaction slows writes and does not stop them; that case is reasoned, not tested. At first an overdue flush slowed down,
because its work in a turn followed the bytes logged, and none were. Two older tests caught that. It does not apply on a full disk, where writes are refused with a reason.

**Removed rows.** A returning row must start above its old version, and a replay may not know that version, since the row may be missing from the extents. So a table counts all updates
in its log, which bounds every version, and each removal moves the start of new rows to the next multiple of 2^36 above that. The low bits are then the row's age, with no new field in
the row or on the wire. The staleness rules do not use that age yet, and an absent row is still served at version 0. A checkpoint cannot name removed rows, so a shard that has lost any writes all its rows.
Free slots beyond a 32nd (now [an eighth](retention.md#the-speed)) are filled by moving the last rows down, while nothing walks the table. `make sim SIM='--mode removals'` checks all this but the checkpoints under faults.

**At full size.** `make bench-restart ARGS='--servers 1 --rows 100000000 --updates 1.5'`, one run at `66b1366` on an idle virtual machine, with eight shards:

| | | Aim |
|---|--:|--:|
| Restart with cold caches | 19.4 s | |
| The same, over the 13.6 s that the disk needs for the rows' bytes | 1.43 | 2 |
| Peak disk over rows, at 2.2 M updates a second | 1.77 | 2 |
| Bytes written for an update | 795 | |

The restart read 1.76 times the rows, so this disk again went faster than our probe, and 1.8 is the safer figure. The bytes written are well above the 590 of smaller runs, and we did not find out why.
Shards under about 1 GB still peak at twice their rows or a little more, because of the log's least interval.
