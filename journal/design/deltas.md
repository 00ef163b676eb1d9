# Deltas: fresh rows for serving, with no state in the cluster

The only way to serve a table was to export all of it again. A snapshot since a log position already gave incremental checkpoints the exact changed rows, on either
replica. So a delta is that snapshot as safetensors, and its cursor is the earlier export's index. These things were left to decide.

## Finding the changed rows

The snapshot read every row's header. We guessed 5 to 10 ns a slot, and measured 25: over half a second of a shard's time at 20 million rows, even if nothing had changed.
Now the store keeps the latest change for each group of slots, and the snapshot passes over the other groups. These are a shard's milliseconds for one delta of 20 million rows,
changed at random places. They are medians of four runs of `cargo bench -p embank-shard --bench hot_path -- 20000000` on a quiet machine, with the four variants side by side.

| Slots in a group | 0 changed | 2,048 | 20,469 | 203,804 | 1,947,069 | Bytes a row | Applying a row costs more by |
|---|--:|--:|--:|--:|--:|--:|--:|
| No groups: the sweep (`2f06dda`) | 517 | 504 | 525 | 537 | 562 | 0 | |
| **64** | 1.1 | 4.6 | 39 | 252 | 575 | 0.125 | 9 to 12 ns, or 3% |
| 16 | 2.4 | 3.2 | 15 | 99 | 496 | 0.5 | 17 to 34 ns, or 4% to 7% |
| 1 | 21 | 23 | 25 | 55 | 285 | 8 | Not isolated |

The other sizes differ only in `GROUP_SLOTS`. Separate runs were too noisy for the last column. It comes from switching the bookkeeping on and off between batches of one process,
three times each on a busy machine. We chose 64 because every table pays that column, served or not. One position for each slot would also break the limit of 320 bytes a row.
Prefetching a group's changed rows took the largest delta from 758 and 1,090 ms to 411 and 605, on the busy machine.

Two options were only reasoned about. A list of changed slots grows with the updates, needs a bound, and then overflows for a slow consumer. The extents' bit for unsaved rows is free, but it
is cleared at the disk's pace and not at the consumer's.

## What fits a reader

Numbering the deltas would tie each reader to one full export. Then the chain could only be cut by a new export in the same sequence, during which no delta flows. But a delta holds its rows
as they were at its end, so it fits a shard at *any* position from its start to its end. The reader therefore compares positions, and numbers only name files. A later full export joins a
running sequence, a gap is bridged by one delta, and old files can go. `crates/serving/tests/any_order.rs` offers random deltas to a reader, and caught three deliberate slips in that rule.

The reader copies changed rows out of their delta. Mapping deltas as well would keep a file for as long as one of its rows lives, and writing into a private mapping of the export would copy
a page for each row. Neither was built.

## The follower that a new server killed

A shard names its removed ids from a record in memory, and a cursor from before that record is too old. We thought that only a consumer which had been away for long could meet this, and
the test that kills primaries passed, with a delta every 0.2 s. Then we tried the default of 10 s on a small table that deletes rows (`4955f69`). Restarting, wiping or adding a server each ended `--follow`:
a replica that had been copied within the last interval became the primary.

Sending the record with each copy would cure that, but not a replica that restarts from its own disk, nor a power cut. So a follower sends such a shard whole, as a delta from position 0, and the reader drops
that shard's other rows. For a follower that is up to date, this takes a replica that was rebuilt within one interval, so the shard is usually small. A single `--since` still refuses, since its
caller may not want a delta of the table's size.

## The cost to training: first, a miss

`make bench CASE=serving ARGS="--rounds 2"`: 20 million rows of 64 floats, 4 servers, 8 shards, and a synchronous job of 4 hosts with no model, all on one quiet 32-core machine. One run each.

| Deltas go to | Thousands of samples a second without | With | Kept | A delta |
|---|--:|--:|--:|--:|
| The servers' disk | 81.0, 82.5, 78.2 | 68.4, 69.1 | 85% | 6.4 M rows in 14.5 s |
| Memory (`--exports /dev/shm`) | 83.0, 89.5, 93.3 | 83.2, 81.7 | 93% | 6.7 M rows in 13.4 s |
| Memory, with one block in each turn on the shard, not four | 82.3, 67.0, 88.1 | 79.8, 79.0 | 100%, or 93% without the slow window | 4.8 M rows in 10.3 s |

In all three a primary was killed during a delta, and the reader ended with every one of the cluster's rows, to the bit.

We expected a delta to hold a tenth of the table. It held a third, so the exporter never paused, and all that protected training was a snapshot's rest of eleven twelfths of the time. That allows a loss of about 8%, which is
what we see. Shorter turns did not clearly help, and were not kept. A longer rest should meet the aim, but with staler rows, and deltas already miss their 10 s. We concluded that the work itself must shrink, which was wrong.

The reader was close to its limit too. It applied a delta on one thread, which took turns with the lookups: 11.5 s for those 6.7 million rows.

## The rest was the trouble

In a profile of the servers, a delta's threads took about half a second of processor time in ten, and most of that was the scan. So the work was small, and the 14 s were nearly all rest.
We made the turns and rests settings (`a85c42f`), and alternated them from one delta to the next on a running job, five or six times each. Servers and trainers had 6 cores of a very busy machine.
The figures are medians, first for 20 million rows of 32 floats and then for 12 million of 64. The exporter's core was shared with other work in both, and heavily so in the second.

| A turn on the shard | Rest | A delta, s | Servers' extra processor time, s | Training lost, s |
|---|---|--:|--:|--:|
| Four blocks, as before | 11 times the work | 9.1, 13.0 | 2.7, 2.5 | 0.80, 0.29, from -3.3 to 2.6 |
| **Four blocks** | **None** | 1.6, 5.7 | 1.1, 1.4 | 0.39, 0.17 |
| One block | None | 1.8, 4.5 | 1.1, 1.5 | 0.29, 0.25 |
| 2,048 slots, then a pause of 0.05 ms | None | 1.7, 4.7 | 1.5, 1.8 | 0.37, 0.36 |
| 2,048 slots, then a pause of 0.5 ms | None | 2.3 | 1.6 | 0.35 |

A rest spreads a checkpoint's cost over more time. But deltas come every 10 s however long each takes, so resting saves nothing. It seems to add to the work, though the first row is too noisy to say
by how much. We see two reasons, and isolated neither. While a snapshot is open, each round must save the rows that it changes. And a synchronous job waits for its slowest shard, so shards that work
at the same time hold it up once, and shards that take turns hold it up once each. So a delta no longer rests. What we give up is the limit of 8% for someone who asks for deltas faster than they can be made.

We had guessed that holding the shard's lock was the cost. Turns of a thirty-second of the size gained nothing, so they went. For that reason we did not build reading from the backup, which spares only the lock:
every server is a backup too. Nor did we have servers round weights or write parts, which would move the exporter's 1.5 to 2.5 s of processor time onto them. Those may yet pay on a slow network, which we did not try.
Blocks now enter their frame without a copy, like gradients. We did not time that by itself.

These are runs of the benchmark, with 6 cores for 4 servers and 4 hosts in every window, one for the exporter and one for the reader. There was too little disk for 20 million rows of 64 floats. In each run a primary was
killed during a delta, and the reader ended with the cluster's rows to the bit.

| Rows, and where deltas go | Thousands of samples a second without | With | Kept | Lost to a delta | A delta |
|---|--:|--:|--:|--:|--:|
| 20 M x 32, memory | 113, 120, 112, 120, 124 | 111, 114, 121, 123 | 100% | | 6.0 M rows in 1.7 s |
| The same again | 116, 132, 73, 130 | 111, 119, 114 | 102%, or 91% without the slow window | 0.22 s (0.07 to 0.36) | 5.9 M in 1.5 s |
| 12 M x 64, memory | 92, 92, 99, 106, 108 | 92, 100, 95, 110 | 100% | | 4.8 M in 2.2 s |
| The same with rests, as before | 99, 92, 106, 72 | 89, 98, 102 | 104%, or 97% without the slow window | | 6.1 M in 10.5 s |
| 7 M x 64, the servers' disk | 94, 101, 102, 101 | 96, 95, 102 | 98% | 0.45 s (0.29 to 0.52) | 4.1 M in 3.2 s |
| 12 M x 64, memory, a model of 20 ms | 55, 54, 53, 55 | 54, 54, 54 | 99% | 0.13 s (0 to 0.26) | 3.3 M in 1.8 s |

Other work on the machine moved a window by more than deltas do, so "kept" cannot tell 95% from 100%, nor the new code from the old. We trust the next column more. It compares each of nine deltas with the
moments just before and after it, though it would miss a cost that lingers. By that measure training keeps 98% with deltas to memory, and 95.5% with deltas to the servers' own disk.

The full size, 20 million rows of 64 floats, ran later on a quiet 32-core machine (`84cd502`, `--cores-apart 3`), once for each destination. Both readers ended with exactly the cluster's rows.

| Deltas go to | Thousands of samples a second without | With | Kept | Training lost to a delta |
|---|--:|--:|--:|--:|
| Memory | 108, 92, 88, 98 | 85, 99, 87 | 94% | 0.33 s (0.15 to 0.64) |
| The servers' disk | 78, 102, 104, 107 | 67, 97, 95 | 89% | 1.65 s (0.34 to 3.45) |

So with deltas to memory the aim of 95% lies between the two measures, 94% and 97%. **With deltas on the servers' own disk it is missed.** Four of those nine deltas cost 2 to 3.5 s each. Only the destination differs,
so we take it that the log's syncs wait behind a delta's 1.3 GB.

## A reader with a lock for each shard

With one lock, the reader changed 512 rows and then waited for a whole lookup. Busy lookups therefore starved it. Now each shard has a lock, a lookup visits the shards in turn, and half of the cores check and apply
shards side by side. A lock for each of the 1,024 hash tables was only reasoned about: it would cost every id two atomic operations, on lines that all threads share.
These are seconds for deltas of about 4.5 million rows of 64 floats, from one run with 8 cores and three with one.

| | One lock (`62370b1`) | A lock for each shard |
|---|--:|--:|
| 8 cores, a lookup every 10 ms | 3.9 | 0.8 |
| 8 cores, two threads that look up without a pause | 30.2 | 0.9 |
| 1 core, a lookup every 10 ms | 3.6 to 3.9 | 2.8 to 3.0 |
| 8 cores, opening 12 million rows | 1.7 | 0.4 |

Visiting by shard scatters a lookup's writes, and at first took 13,312 ids from 3.1 to 4.0 ms. Prefetching the output, and finding a burst's places before any of its rows, brought that to 2.9 ms.
On a single core the 99th percentile during a delta got worse, from 26 to about 40 ms.

## The cost of deltas

`make bench CASE=serving` measures this, with `f32`. A delta's time follows the rows that changed. These are medians of five deltas of rows of 64 floats,
from an idle cluster on one quiet 32-core virtual machine, written to memory:

| Rows in the table | Full export | 0 changed | 1,000 changed | 10,000 changed | 100,000 changed |
|---|--:|--:|--:|--:|--:|
| 2 million | 0.5 s | 6 ms | 6 ms | 14 ms | 53 ms |
| 20 million | 4.0 s | 6 ms | 7 ms | 15 ms | 67 ms |

A full export gives way to training, as a checkpoint does. A delta runs at full speed, and `--every` sets its share of the time.
Below, a synchronous job of 4 hosts shared 6 cores with 4 servers, on a busy machine. The exporter and the reader had one more core each. The last two lines are from
a quiet machine, with 26 cores and 3 more each. There was a delta every 10 s.
The last column compares each of nine deltas with the moments around it, since the machine was too noisy for longer windows.

| Table | The model takes | Deltas go to | Rows in a delta | Export | Reader | Training loses, of 10 s |
|---|--:|---|--:|--:|--:|--:|
| 20 million rows of 32 floats | 0 | Memory | 5.9 million | 1.5 s | 3.3 s | 0.22 s |
| 7 million of 64 | 0 | The servers' disk | 4.1 million | 3.2 s | 2.7 s | 0.45 s |
| 12 million of 64 | 20 ms | Memory | 3.3 million | 1.8 s | 2.2 s | 0.13 s |
| 20 million of 64 | 0 | Memory | 5.0 million | 1.2 s | 3.2 s | 0.33 s |
| 20 million of 64 | 0 | The servers' disk | 5.0 million | 2.7 s | 2.8 s | 1.65 s |

So training kept 97% to 99% of its speed when deltas stayed off the servers' disk, and **as little as 84% when they shared it.** If deltas take longer than `--every`, they run back to back and you pay that all
the time: raise it. Give the exporter a disk of its own, or S3. These runs were on loopback. On a slow network, count each delta's bytes against the servers' links, since
all rows pass through the one exporter with their optimizer state, whatever the `--dtype`.

The reader opened 20 million rows in 2 s. With 8 cores, it applied 4.5 million rows of 64 floats in 0.9 s, while two threads looked up rows without a pause and took 5 ms for 13,312 ids at the
99th percentile. On a single core, which lookups must share with the delta, that percentile was 30 to 70 ms.
