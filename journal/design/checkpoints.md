# Checkpoints: exact while training runs, and loadable at any size

A checkpoint must hold each shard as of one log position, without stopping training or needing much memory. It must
come back into any number of shards, and leave everything as it was if it fails.

## Getting one position out of a moving shard

| Option | Why not, or why |
|---|---|
| Stop pushes while writing | Minutes of stall at 66 GB a shard. Only reasoned about |
| `fork`, as Redis does | One write copies a huge page of 7,000 rows, so memory doubles within moments. Only reasoned about |
| A fuzzy scan and the log since, as segments are | Free for the shard, but every reader, an export too, would have to replay optimizer steps, and the size grows with the load. Only reasoned about |
| **Sweep, and save a row's old value if a push gets there first** | Each row is written once. Only rows not yet written take memory |

Rows already carry the index of their last change, so "not changed since the cut" and "changed since the last checkpoint" are
both one comparison, with no dirty bitmap to keep or replicate. It follows that an incremental checkpoint still works after a
failover or a restart. It still reads every row's header: 0.04-0.11 s for 20 M rows.

We feared that saved rows would pile up under load, and bounded them at a tenth of the shard, with pushes held back at the
bound. In the runs below memory never rose by 3%. The bound is reached only with a stalled destination, which a test provokes.

## Measurements

`make bench-checkpoint`, on one 8-core virtual machine: 2 servers, 4 shards, and 4 workers flat out on `standin`, with the
logs and the checkpoints on one disk. That disk could not hold 20 M rows of 64 floats under load, so there are two shapes.

| | Mark | 20 M rows x 16 floats | 6 M rows x 64 floats |
|---|---|--:|--:|
| Training's speed during a checkpoint | 85% | 97%, 99%, 104% (single runs 88-126%) | 103% (85-115%) |
| Rise in server memory | under 15% | at most 0.3% | at most 2.6% |
| Bytes written after 1% of rows changed | under 5% | 1.00% | 1.00% |
| Idle checkpoint, against a copy | over 0.5 | 1.15-1.95 | 1.44-1.78 |
| Idle restore, against a copy | over 0.5 | **0.45-0.69**, median 0.58 | 0.71-0.90 |

Each range is of five runs, or fifteen in the first column. Figures over 100% are noise: the servers' own segments move 8-second averages by more
than a checkpoint does.

The restore of narrow rows is at the mark, not safely over it: in an earlier set, when the disk copied at 2 GB/s, it was
0.38-0.43. It writes every row to two logs and builds two indexes, here on one disk and eight cores.

Our first baseline was a plain buffered copy. It ran at 440 MiB/s, held back by the machine's slow first touch of memory, and made a
restore look twice as fast as the disk. The benchmark now takes the faster of a buffered and a direct copy.

## Pace

| | Checkpoint, s | Training's speed kept, sets of 3 to 5 runs |
|---|--:|--:|
| As fast as it can (`9fe565c`) | 0.8-1.0 | 60-69% |
| Rest 7 times as long as it works (`03a911e`) | 3-13 | 81%, 88%, 97%, 102%, 111% |
| **Rest 11 times as long** (`3597c22`) | 6-14 | 97%, 99%, 103%, 104% |

The set at 88% was relayed through the caller. A fixed rate in bytes would need a setting that is right for one disk only.
Resting in proportion to the time worked adapts to whatever is scarce. A job does not rest while its shard's log stands still, so a save
at a barrier runs at full speed, nor once its saved rows near their bound. The price: under load a checkpoint takes about ten times as long.

## Who writes

Servers must write in parallel at 8 TB, yet must not write wherever a caller says, and `embank up` should need no flag.
So a server uses files only under roots that its operator names. With none, the same code runs in the caller, on relayed rows
and with the caller's own rights. Exports always go that way. A folder is written by our own code, since `object_store`'s
never syncs.

## Restoring at another size

A row's shard is a range of one hash, not a remainder. So a new shard reads only the old files whose ranges overlap its own, and no row
crosses between servers. Growing from M shards to N reads each file about N/M + 1 times; shuffling would read it once, but needs a
second path between servers.

Rows go in through the log, which replicates them and makes them durable with no new mechanism, and a failover in
the middle just starts that shard again. A shard keeps whichever copy of a row has the higher version. We first meant to load increments
in order, until we saw that a retried block could arrive after a newer one. The tables stay hidden until their counts match the
manifest's, so overwriting needs room for both old and new rows.

## Left undone

- Inherited files are checked for length, not read. A flipped bit in an old file spoils later checkpoints until `verify` finds it or a shard starts afresh.
- Nothing locks a URL. A prune that races a slow checkpoint and a newer full one can remove files that the slow one shares.
- S3 was tested against SeaweedFS on loopback, and its speed was not measured.
