# Deltas: fresh rows for serving, with no state in the cluster

The only way to serve a table was to export all of it again. A snapshot since a log position already gave incremental checkpoints the exact changed rows, on either
replica. So a delta is that snapshot as safetensors, and its cursor is the earlier export's index. Three things were left to decide.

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

## The cost to training: the aim of 95% is missed

`make bench CASE=serving ARGS="--rounds 2"`: 20 million rows of 64 floats, 4 servers, 8 shards, and a synchronous job of 4 hosts with no model, all on one quiet 32-core machine. One run each.

| Deltas go to | Thousands of samples a second without | With | Kept | A delta |
|---|--:|--:|--:|--:|
| The servers' disk | 81.0, 82.5, 78.2 | 68.4, 69.1 | 85% | 6.4 M rows in 14.5 s |
| Memory (`--exports /dev/shm`) | 83.0, 89.5, 93.3 | 83.2, 81.7 | 93% | 6.7 M rows in 13.4 s |
| Memory, with one block in each turn on the shard, not four | 82.3, 67.0, 88.1 | 79.8, 79.0 | 100%, or 93% without the slow window | 4.8 M rows in 10.3 s |

In all three a primary was killed during a delta, and the reader ended with every one of the cluster's rows, to the bit.

We expected a delta to hold a tenth of the table. It held a third, so the exporter never paused, and all that protected training was a snapshot's rest of eleven twelfths of the time. That allows a loss of about 8%, which is
what we see. Shorter turns did not clearly help, and were not kept. A longer rest should meet the aim, but with staler rows, and deltas already miss their 10 s. So the work itself must shrink. Not tried: a shard that
rounds the weights itself and leaves out the optimizer's state, and servers that write their own parts, as they do for checkpoints.

The reader is close to its limit too. It applies a delta on one thread, which takes turns with the lookups: 11.5 s for those 6.7 million rows.
