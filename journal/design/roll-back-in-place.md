# A roll-back in place

This design was given up for [a hidden twin](restore-by-twin.md). `0b440a62` is the last release that has it.

## The problem

A restore loaded a hidden twin beside the live table. So `resume(tables="roll back")` raised `Full` at 61% of `--memory`, to undo ten rows, on a
cluster sized by our own guide. The twin was also a new table to serving, whose cursors expired.

## Who is shut out

Each row knows the entry that last changed it, and a checkpoint has each shard's position. So it is plain which rows to drop and load again.
The question was how to shut out the old job.

| Option | Outcome |
|---|---|
| Keep the table's id, and take a new generation | The plan, and not built. A generation does not fence a survivor that has yet to make its first update, which [had given a wrong answer before](moments-and-repeatable-restores.md#why-every-restore-loads). Loaded rows would also need new versions, since caches would live on |
| **A new id that inherits the rows** | Chosen. Clients and caches see what they always saw, a dropped table. The id also fences late loads, and rows keep their saved versions. It costs a second name for the rows, which extents and cursors use |
| Compare every row with the files, with no positions | Not built. New rows could go only at the end, so a table whose ids drift would still need up to twice its memory |

Every restore now takes this path, and hidden tables are left to imports. That ended one known issue, since the map no longer lists a restored table twice.
A job's roll-back no longer starts a new history when it is alone on the cluster, because that would end its follower.

**What it gives up.** A failed restore used to change nothing. Now it leaves the table closed, so the files are read twice: once before the closing, to check them.

## Details that the plan lacked

- **Chains of files.** A shard loads only the rows that it lacks, so an older file must not get ahead of a newer one. Each waits for the one before.
- **Ages.** The plan let loaded rows begin a new `ttl`, while the rows that stay would have aged through the undone time. Restores had promised the saved ages.
  A loaded row now packs its position and a 22-bit age into one word, and a short list for each table dates the others.
- **A closed table can be opened.** A job that restarts opens its tables before it rolls back. If the name were free, it would make an empty table.
- **Its moment is of its own,** or a half-done roll-back would pass for the save.

## What failed

- **A snapshot passed for whole with a row missing.** One seed of 2,000 in the simulator's new mode found it. A walk ends when its rows are gone, and the heir's
  removals were not saved for a snapshot of the old id. Such a snapshot now fails as for a dropped table (`crates/shard/tests/shard/heirs.rs`).
- **A load waited for ever** in another seed: a shard with almost no memory put fetched rows back on disk before the restore had looked at them. After 2 s the block now goes into the log unfiltered.
- A restore of all tables began its new history only at the opening, so old workers got `TableDropped` in place of `HistoryChanged`. The audit caught that. The closing begins it now.
- At first a shard that missed the whole restore, as after an accepted loss, began the heir empty. Reading showed that its extents would bring the rows back at a restart. It inherits now. No test covers that.
- With 60% changed on servers of 1 GiB, the rows' memory rose by 5.4% and the process's by 19%. An early flush of tombstones and three loads in flight in place of eight, together, made that 4.4% and 11%
  at the same speed. These are single runs on a busy machine. About 60 MB of the rest are buffers, which do not grow with the table.

After the fixes 3,000 seeds passed, with 29,697 shards rolled back. The mode catches six planted flaws. Two are translated to this design: versions that fall become an heir that answers to its
old id, and a load without its generation becomes one that reaches the next heir.

## Figures

`python benchmarks rollback` fills three servers to 80% of `--memory` with rows of 64 floats. These are single runs of a build with assertions, on a busy machine, with files in memory.
"Before" is before the change to tombstones and loads above.

| `--memory` | Changed | Rows' memory | Process's memory | Logged, over the changed rows |
|---|--:|--:|--:|--:|
| 512 MiB, before | 1% | +0.1% | +8% | 1.02 |
| 512 MiB, before | 60% | +4.1% | +27% | 1.03 |
| 2 GiB, before | 1% | +0.1% | +1.9% | 1.02 |
| 2 GiB, before | 60% | +2.0% | +12% | 1.02 |
| 512 MiB | 1% | +0.1% | +4.1% | 1.02 |
| 512 MiB | 60% | +1.2% | +14% | 1.03 |
| 1 GiB | 60% | +4.4% | +11% | 1.02 |

At 512 MiB, before and after, both shares gave the save's digest through 20 kills of servers, the coordinator and the command, and so did a follower's reader.

## Left

The first checkpoint after a roll-back has all the table's rows. To find out which rows it lacks, a shard reads all that lie on its disk. An undone row costs 8 bytes until later removals push its id out, which is more than 5% of a narrow row.

## Under another name

A table's name salts the hash that places its rows. With a new salt every shard would need every file, or all rows would pass through the caller. So the copy keeps its source's salt, in the catalog and in all files.
`min_updates` goes by a row's optimizer steps. Its result cannot be checked against the manifest's counts, and gets a moment of its own.
