# A restore by hidden twin

## The problem

A [restore in place](roll-back-in-place.md) removed live rows before it had their successors, and only its caller could finish it. Models that tested it lost tables to a kill, an outage,
a full disk and a failover, and met closed tables in five other ways. 1,717 restores under random faults had shown none of this, since the documents allowed a closed table.

## Options

Only the one that was chosen was built.

| Option | Verdict |
|---|---|
| Keep an undo | It needs a store of old rows, and an abort that shards drive across failovers and that can itself run out of room. Tables stay closed meanwhile. |
| Stage only the changed rows | It needs the least room, but the table must be frozen meanwhile, and the merge is a new replicated state machine. |
| More checks before the closing | Each mends one case. A kill still destroys rows. |
| **A hidden twin, as for imports** | One change of the catalog commits it. Rows can now go to disk, which removes the reason for which 0.3 gave it up. |

`1937eabe` has the path in place. What remains of it reads old logs.

## Choices within it

- **A heartbeat in the catalog,** so that a dead caller's twin does not hold room for good.
- **The later restore wins,** so a restarted job does not wait for its dead predecessor. It waits only if the earlier has other tables too, which nobody would load.
- **Twins are added before the checks,** since they reserve the names. But if that would end another load, the checks come first, and count its rows as gone.
- **Cursors go on.** The twin takes the old table's `cursor_id`. Its rows keep their saved stamps and so look unchanged, and a shard therefore sends all rows to a cursor from before `loaded_at`.

## Cost

Every roll-back logs the whole table, and the next delta or version holds all rows. It needs disk for a second copy, and about 25 bytes of memory a row.
Some restores that worked are now refused before any change: on small disks, or if the index alone takes half the memory.
A full catalog whose tables all have other settings than the checkpoint's takes two restores, of half the tables each.

Seconds for a roll-back of a million rows of 64 floats, on two servers at 80% of `--memory`. The versions ran alternately, as development builds on five cores of a very busy machine.

| Rows changed | In place | By twin |
|---|---|---|
| 1% | 0.25, 0.24, 0.23 | 1.81, 1.36, 1.82 |
| All | 2.12, 1.75, 2.02 | 1.52, 2.07, 2.36 |

On a quiet machine of 32 cores, release builds of `0b440a62` and `0a771a4b` ran alternately. The roll-back is of 2 million rows under `embank.local()` with 1% changed, and every row was checked.
The main job is `python benchmarks scoreboard equal-1000 --seeds 11 --steps 140 --heldout 16384 --rivals none`, whose log loss was 0.5223661 in all six runs. Another tenant disturbed the third pair.

| | `0b440a62` | `0a771a4b` |
|---|---|---|
| A roll-back, in seconds | 0.33, 0.29, 0.52 | 0.78, 0.85, 1.16 |
| The main job, in thousand samples a second | 149, 155, 68 | 161, 143, 71 |

The same was measured near the round's end, with the same log loss in every run. The main job's median was 4% lower, and the CPU time of both tasks together 5% higher. That was not traced.
The warm-ups, which do not count, went the other way: 150 against 163.

| | `0b440a62` | `b113062f` |
|---|---|---|
| A roll-back, in seconds | 0.31, 0.31, 0.28 | 0.75, 0.74, 0.73 |
| The main job, in thousand samples a second | 160, 159, 156 | 154, 152, 150 |

Four roll-backs of a million rows in a row all fitted on disks of 2 and 3.5 times the rows plus the guide's 300 MB for each shard, and with four million rows at 2.6 and 3.5 times. Each is one run.
At 3.5 times without those 300 MB, one of four was refused, since the check does not count the room that a flush of the log would free.
